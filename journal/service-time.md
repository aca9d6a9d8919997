# Service time and election

## Problem

A sender on one node and a receiver on another must agree on time within a fraction of a trial, without
trusting a wall clock. In an accelerated run, half a trial is 37 ms at speed 200.

## Options

| option | result |
| --- | --- |
| Wall clocks under NTP | Not built: no error bound, and a step would shift readings against pulses unnoticed. |
| Requests between nodes, as in NTP | Not built: workers share a port, so none is addressable, and it adds a second kind of partition. |
| **Timestamps in the heartbeats that the election already writes** | Chosen: no further request. A bound is as wide as one commit and its watch event. |

`python benchmarks/leader_failover.py` on a 32-core AMD EPYC machine with a load average of 54, etcd 3.4.23,
three members on loopback, 6 leader crashes:

| | median | maximum |
| --- | --- | --- |
| Failover | 2.55 s | 2.58 s |
| Error bound | 7.8 ms | 48.9 ms |
| Actual error | 1.0 ms | 28.7 ms |

That is negligible at speed 1, but the maximum would void experiments at speed 200. So processes on one machine
use the leader's offset directly, with no error. Cloned virtual machines can have the same boot id, so this
shortcut applies only when the offset lies within the measured bounds.

## What failed

- A new leader stamped the heartbeats of its initial load as just received. A node that was joining then had
  an error bound of 241 ms in virtual time, with store latencies of at most 10 ms. Loaded heartbeats now give no
  bound, and the same test stays below 50 ms.
- Quorum loss was first noticed only when a store request failed. With request timeouts of 2.5 s and 4 s, a node
  could keep its agents for about 7 s. The request after a failure now gets only the remaining time.

## Failure detection

A timeout on a clock fires after the observer's own pause, and on every node after a store outage. Counting the
observer's successful heartbeats has neither defect. etcd's own leases would add a second kind of expiry to the
store contract, and a change of etcd's leader resets them.

## Loss of all nodes

No process then knows the offset, while disconnected agents still use it. Jumping past the end of all saved
rounds would be safe, but would move schedules by up to a round for good. Instead the new leader starts a new
timeline, and no lease is granted for a round of an earlier one. This costs the rest of one round.

## A wrong wall clock on the first node back

Above speed 1, a skewed clock moved service time by 200 hours after a restart of all nodes. That formula is not used at speed 1,
but another defect was: the median counted workers, and did not wait. A node whose clock was ahead won if it started 3.5 s before the
others, or had more workers up. Such a jump is permanent, and expires the pushes and holds that count against `max_pushes_per_day`
and the weekly hold budget.

| option | result |
| --- | --- |
| Never count an outage | Not built: displayed times would lag by the sum of all outages. |
| Always wait for a second node | Not built: with an external etcd, one node must be able to serve alone. |
| **One vote per node; one clock alone adds at most 10 minutes, after a minute of waiting** | Chosen. In virtual time, four workers that are a day ahead and 30 s earlier than one correct worker leave an error below 1 s. |

A new cluster and a single-node cluster still trust one clock. The jump above speed 1 remains; it affects only tests.
