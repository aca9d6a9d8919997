# Storms of guardrail violations

## Problem

When a chiller fails, all of its loops violate their guardrails within one trial, and that is when an operator needs the emergency stop. With 1,000 members,
release 0.4.0 took 12 s to answer a stop that came 30 s after the first report. It lost the quorum 10 times, and had not recovered after two minutes.

Each report had its own task, which read the fleet, the leases and the sender's record, and then retried a compare-and-swap on the same two keys as all others. One
of 1,000 attempts wins, so the work is quadratic. The retries filled the 64 request slots that heartbeats and stops also used. The lost quorum then moved the
agents, and each new session repeated its reports.

## Every path on which many agents cause the same work

We read each handler of an agent's message, and then profiled a worker during a stop.

| path | in 0.4.0, for N reports | now |
| --- | --- | --- |
| The sender's amplitude and onsets | Up to N²/2 transactions, each with a record of N entries | One transaction for each sender and batch, and records above 4 KB are compressed. A batch that lowers no amplitude waits 0.1 s. |
| Reads of the fleet, leases and onsets | 3 or more each | Shared by a batch |
| Marks of an outside cause | A read and a contended write for each report and trial. On a full store the checks accumulated. | In the same batches, and one check at a time for each channel |
| Copies of a late report | N files with two flushes each, and 2N requests to peers, which repeated all of the above | One file and one request to each peer in 0.25 s. A suspect's push values are listed once. |
| Retries during an outage | 4N a second | One report retries, and the others wait for its success. |
| Repeated reports of new sessions | The log had 64 onsets, so most counted as new, also after an operator's reset. | 4,000 onsets |
| The record's size | Unbounded, so it could exceed a transaction | 4,000 violations. Further ones share an entry that no evidence lifts. |
| The review of leases | All leases of the worker, for each report | Those on the reporter's resources |
| Revocations of a sender with a dwell time | N messages; 1,000 queued ones close its connection. | Four a second, and one after the last report |
| Grants after a storm | Every reduced sender was compared with every other. | An index of the senders that share a violation |
| Confirmations of a stop | Two keys for each loop | One key for each batch |
| Releases of the experiments that a stop prevents | A read and a write each, ahead of the releases that the confirmation needs | Batches of 128, in their own queue |
| Stops that returning agents carry | A read each | Shared |
| Connections and slots for etcd | One pool for reads and one for writes | One pair each for stops with heartbeats and alarms, for reductions, for leases, and for the rest |

Presence, loop faults, incarnations and the local file of confirmations already combined their writes. We left the read of a finished round by a returning agent, and
the raise of the epoch after a restore. The rate of handshakes bounds both.

## Options for the record

| option | result |
| --- | --- |
| Record only the first reporter | Rejected. A verdict that clears this one would lift a reduction that another's violation needs. |
| Name at most a few dozen | Rejected. A chiller's failure would then halve an innocent sender until an operator resets it, where today the outside cause lifts it. |
| One key for each sender and reporter | No contention, but a migration, and the fence of a grant would span many keys. Not built. |
| **Batches for each sender** | The workers still contend, but with one attempt each. |

A priority queue for the slots would still make a stop wait for a TLS handshake, or for a large read in progress. Separate pools need no ordering and starve nobody.
The class of a request is a context variable that a wrapper sets only during the call, so that tasks which a listener starts do not inherit it.

## Result

`python -m benchmarks.overload storm` ran three nodes with one worker each and all agents on 4 Xeon cores of a busy machine. 999 loops violate their guardrail for 20 s, and
the stop comes after 15 s. The runs alternated.

| | 0.4.0 | 67360c30 |
| --- | --- | --- |
| Response to the stop, s | 5.9, 7.5, 6.7 | 0.05, 0.03, 0.03 |
| Until every loop has confirmed it, s | 15.1, 20.7, 16.4 | 1.29, 1.44, 1.17 |
| Slowest read during the violations, s | 6.3, 7.2, 6.1 | 0.21, 0.22, 0.27 |
| Last read above 1 s, in s after the violations (20 were observed) | 18, 13, 18 | none |
| Losses of the quorum | 0, 3, 2 | 0, 0, 0 |
| Reconnections | 0, 993, 324 | 0, 0, 0 |
| Violations saved 20 s after their end, of 999 | 267, 270, 250 | 999 in each |

The changes were measured together, except the releases: with 2,000 loops on 100 resources, their batches shortened the confirmation from 3.2 to 1.5 s, in one run each.
That commit also made a report's search of the rounds cheaper. The tests in `tests/coordinator/test_guardrail_storms.py` count the requests of single paths.

Further cases, in one run each. None lost the quorum or a violation, and only the agents of a killed node reconnected.

| case | response, s | confirmed, s |
| --- | --- | --- |
| A node is killed 2 s before the stop. | 0.06 | 1.3 |
| A second storm on the two remaining nodes | 0.06 | 1.2 |
| A third, while three more clusters ran on the same cores | 0.27 | 6.5 |
| 3,000 loops on three resources, on cores shared with simulations | 0.16 | 2.6 |
| 2,000 loops on 100 resources, and a node is killed 2 s before the stop, on shared cores too | 0.12 | 1.9 |
| The case of the problem above: the stop comes 30 s after the first report. | 0.2 | not measured |

Our first benchmark ran the agents in the process that measured the stop. With 2,000 of them it reported 1.5 s for a request that the node had answered in 0.1 s.

## Agents whose loops the fleet lacks

40,000 agents that started before their fleet was applied kept five nodes unreachable for minutes, also for a stop. Each was rejected, and returned after 2 s on average.
That is four times the 5,000 handshakes a second of 20 workers, so the listen queues stayed longer than the clients' timeouts.

A longer backoff would not reach the agents of 0.4.0. But each `NotReady` postpones their next connection, and they repeat `Hello` every second. So a worker now rejects 10 such
loops a second, which still tells each the reason, and answers the other `Hello` messages with `NotReady`. Current agents read the reason from it, and repeat `Hello` every 10 s.

One worker with 2,000 agents of 0.4.0 and no fleet, in one run each:

| | 0.4.0 | 7937d9d9 |
| --- | --- | --- |
| Connections of agents a second | 244 | 10 |
| An operator's request on a new connection, s | 7.1 | 0.002 |
| Until all agents are online after the fleet is applied, s | 14.5 | 0.7 |

An operator's connection still has no priority in the listen queue. Agents that are refused before their `Hello`, as with a revoked key, can fill it.

## A late lease

We expected that one late release voids the later experiments on its resources. In a round of 22 experiments on 12 loops, we delayed one release in virtual time.

| delay, s | 20 | 40 | 60 | 100 | 200 |
| --- | --- | --- | --- | --- | --- |
| Later experiments denied | 0 | 1 | 1 | 2 | 3 |
| Of those, after the proof of neutral | 0 | 0 | 0 | 0 | 0 |
| The late lease has expired | no | no | yes | yes | yes |

So only the experiments that are due before the proof are lost, as P1 requires. An expired lease also contaminates the experiment *before* it, because it counts from
its grant, which falls into that one's closing neutral phase. The lease invariants require that too, so we changed nothing.
