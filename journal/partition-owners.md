# Partition owners

[docs/partitions.md](../docs/partitions.md#owners) describes the result. Simulations here use the scripted detector unless stated otherwise.

## Why plans were discarded

At [40,000 loops with 1.2 changes a second](full-size-partitions.md), 3 of 13 round ids were saved. The guess was that plans were outdated at their save. They were not:
a save already cancelled the experiments that a later version forbids.

The reproduction has 119 loops in four partitions. A plan takes 120 s, the update of a receiver 3 s and any other computation 5 s. Every 30 s, a loop without an agent joins.
While such loops left again within 400 s, the sweep finished normally. Once they outlived the grace of 900 s, each was recorded as absent. The removal of an absent loop counts as
its return, and every return restarted the driver's step, which cancelled all plans in progress and waited for a whole reconciliation.

| | hours to finish | steps | plans that were cancelled |
| --- | --- | --- | --- |
| No changes | 2.3 | 6 | 0 of 14 |
| A change every 30 s, before | Unfinished after 12 | 399 | 19 of 26 |
| After | 3.1 | 7 | 0 of 21 |
| A change every 10 s, before | Unfinished after 12 | 148 | 25 of 36 |
| After | 5.3 | 6 | 0 of 44 |

Returns now run beside the rounds of a full sweep. Two waits for the reconciliation went with the same change; their shares of the gain were not separated.

- A lock kept every update of a receiver out of a whole pass. An update now reads the fleet's head after the state, as an analysis does, and waits only for receivers of the running pass.
  That also works between processes.
- A partition waited for the newest version before each plan. It now waits for a quarter of the rest at most.

## Why the leader changed

The leader changed twice in 7 minutes without a fault. Its logs were lost, so this is an inference from two measurements.

The first guess was the planner's full garbage collection. With a fleet of 100,000 loops, its 20 planners and 20 rounds, one takes 0.37 s, because most records are not tracked.
A failover needs 2.5 s of silence. But the event loop releases the interpreter lock in each system call, and must then win it back from every busy thread:

| busy threads | 0 | 1 | 2 | 4 | 8 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds for 1,000 system calls, on 3 cores | 0.001 | 0.06 | 0.26 | 1.1 | 2.3 | 3.6 |

Eight partitions had a thread each. A process now plans in two threads, and the leader of a large fleet does not plan at all. It still reconciles and activates fleet changes.

At 150,000 loops (4b0a7e58, before owners), the leader then changed 22 times in 6.5 minutes, each 10 to 25 s after its election. A new leader applied all demands to its mirror
in one turn of the event loop, which takes 2.1 CPU-seconds at that size. It now applies 2,000 at a time. The stall of about 8 s that deposed the first leader was not traced, and the fix was not run at that size for this entry.

## Design

| question | choice | alternative |
| --- | --- | --- |
| What is assigned | Partition numbers, with one record for each process. A move restarts that owner's step. | A key for each partition. Ids change with the fleet, and there can be thousands. |
| How | Balanced, and as few moves as possible | Rendezvous hashing is uneven with four partitions a process. |
| Claims | Local. Owners exchange only tickets, needs and priorities, and the loser of a conflict plans again. | Claims in the store cost two more serialized writes a round, to save 3 s of planning rarely. A planner process accepts no requests, so the leader cannot serve them. |
| Who finishes a round | Always the leader | The owner, and the leader after a timeout. That is two paths, and every owner would watch all reports. |
| The ledger of other owners' rounds | Each save logs its id under the counter's compare. An owner reads the entries of the ids that it lacks. | The feed alone misses a round that is saved and finished during a lag, and with it a false-alarm charge. |
| False alarms | One pool. All charges are serialized by the counter, and the leader publishes the credit, which only grows while the loops stay. | Quotas strand budget, and overdraw it when a loop moves or a round grants to a neighbour's receiver. |
| Pending restrictions | Each save reads them from the fleet's queue. | They were in the leader's memory. |
| A save against frequent changes | If only the fleet has changed, a retry first rewrites the counter. That fails the running activation, which then waits for as long as it took. | A key for each partition that activations touch. |
| The end of a sweep | One more generation of records, in which no round is saved | The leader would need the partitions to apply the last lag policies. |

Either compare alone refuses the delayed save of a replaced owner: its record has changed, and so has the counter. `test_delayed_save_of_a_replaced_owner` removes
both, and the check for shared resources then fails.

An owner uses the leader's wall clock for blackouts, and the leader checks each new round against them, because a node's own wall clock may be wrong.

## Fault schedules

Schedules with `--partitions` fail owners 3 to 6 times, mostly just before a save. One of the first 165 never finished (seed 9227): a status with an unknown outcome committed after a later one,
so the leader waited for an owner that had finished. An owner now saves its status again when it sees such a write.

## On real processes

Three nodes with etcd and two workers each mapped 60 loops in four partitions at speed 100, with the real detector (`--seed 9101 --resource-multiplier 12 --churn 0.03`).
An owner's process was paused twice for 20 s, and killed twice. Its partitions moved after 6 to 8 s each time, and the leader did not change. The two owners saved 30 and 40 rounds
without a conflict. All 154 pairs were decided correctly, and the scorer found no violation.

## On separate machines

These runs used 729384e1 at speed 40, with `--churn 0.001` at 40,000 loops. The seconds run from a partition's claim to its save, in real time.

| loops | nodes | partitions; owners | seconds for a plan | result |
| --- | --- | --- | --- | --- |
| 40,000 | 5 | 8; 4 | 3.4 to 11.5 | 26 rounds in 6 minutes, and one conflict at a border. The leader did not change. |
| 160,000 | 20 | 32; 19 | 4.4 to 12.2, and up to 30 in the livelock | For 150 s, only one round was saved. The leader did not change. |

The livelock came from the retry. It rewrote the counter after every failed save, which failed the saves of all other owners, which then did the same. Two owners in a fast store had never shown it.
A retry now rewrites the counter only if no one else has, so one save of each generation commits. `test_concurrent_saves.py` reproduces it with 19 writers. The large run was not repeated for this entry.

## What remains

- Saves are serialized, and each makes a running activation start again. In real time, 500,000 loops need one in 27 s. At speed 40, they could delay fleet changes.
- Every owner loads the whole ledger at the start of a sweep, and watches all demands to keep its own. Both need keys by partition, which data groups will bring.
- An owner groups all loops again for a fleet version, at about 3 microseconds a loop. Versions that no runner waits for get a tenth of its time.
- The leader keeps every demand with its payload, which is about 2 kB a loop.
- An owner whose plan never ends now times out and withdraws the acknowledgment of its record, so the leader replaces it. Its thread cannot be stopped. A small fleet's leader has no such timeout.
