# The coordinator's waits and bounds

## Problem

A coordinator must not wait without limit for an agent, a node or a clock, and its keys must not grow without limit.
This entry records the bounds that were chosen, and their reasons. [service-time.md](service-time.md),
[failover.md](failover.md) and [scale.md](scale.md) have the options that were tried.

## Analyses

A worker waits up to four trials for a neighbour's late trial log, but not for an offline or old agent. If the detector
fails, the worker logs the error and the agent submits again; status names a repeated failure.

From 2,000 loops on, a worker runs the detector in a child process on idle cores, or at niceness 10 if none is idle.
It also spreads assignments and lease requests over a few seconds, and merges renewals and releases into shared transactions.

## Clocks

Workers bound their offset from the timestamps in heartbeats, allowing for a rate error of 0.1%. After the loss of all
workers, one node's clock advances service time by at most 10 minutes; for a longer outage, the node waits a minute for a
second one. An agent counts a push against `max_pushes_per_day` until its own clock agrees that a day has passed. A worker
logs a warning when its wall clock is more than 60 s from the leader's.

## Failover

A store outage does not change the leader. A worker with 20% and 100 more agents than the mean disconnects the excess
during a round, so that a restarted node gets its share.

After one node fails, the timeouts give these bounds. Handshakes come on top, and dominate in a large fleet.

| service | bound |
| --- | --- |
| Reads and grants on the other nodes | 2 s for each election in etcd; a second one is rare |
| Sessions of a silent node | 3.1 s: silence, a ping and backoff |
| Sessions of a node that is cut off from the others | 3.7 s: the quorum timeout, a heartbeat and spread |

A starting worker serves the map as soon as it has a quorum. Until it also has the service time, it sends agents to the next node.

## A full store

Grants are denied, so no experiment starts. Pushes and holds end on the agents' own deadlines, and the map
stays readable on the workers that are running. Agents repeat their releases and observations until there is space.

A node checks its disk every second, and deletes a 4 MiB `reserve` file to save stops. Members are defragmented one at a
time, when their file exceeds half of the quota and is more than half free.

## Keys

| prefix | content | deleted |
| --- | --- | --- |
| `cluster/` | Leader, time, epoch and heartbeats. | a heartbeat, when its worker fails |
| `presence/` | Each worker's connected loops, their rests and alarms. | when the worker fails |
| `lease/`, `hold/`, `trials/`, `report/` | Leases, reported holds, trial logs and outcomes. | after the round; leases once none is open |
| `incarnation/`, `loop-fault/` | Each loop's only process, and its last fault. | when the loop is removed |
| `lock/` | The holder of each resource. | on proof of neutral |
| `incident/` | Quarantined and voided leases. | 2 hours after proof |
| `stop/`, `stop-confirmed/` | Stops in force and their confirmations. | when cleared |
| `amplitude/` | Amplitudes that guardrails have reduced. | on a reset, or when the loop's push values change |
| `audit/` | Operators' actions. | beyond the newest 100,000 |
| `stop-cleared/` | Ids of cleared stops, so that a late copy does not bring one back. | beyond the newest 10,000 |
| `subjects/` | Names for which credentials were issued. | beyond the newest 200,000 |
| `revocations/` | One record per revoked name. | never, because credentials do not expire |

The leader applies these count limits once an hour.

A corrupt incident blocks grants until it is copied again from its lease. Corrupt demand, presence, heartbeat and loop
fault records are rebuilt or ignored.
