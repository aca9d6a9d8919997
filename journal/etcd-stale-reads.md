# P4 on every accepted etcd

## Problem

P4 assumed etcd 3.5.28, but a node downloads Debian's 3.4.23. We checked etcd's issues and the source of 3.4.23.

| etcd issue | defect | answer |
| --- | --- | --- |
| 20418; fixed in 3.4.42, 3.5.28 and 3.6.9 | A member repeats a ReadIndex request with the same id. Delayed heartbeat responses then let a deposed leader confirm every read in its queue, also those of fixed members. | Reads go through the log. |
| 17529 | A compaction that passes a blocked watch drops its events without an error. The map's mirror would then keep an old verdict. | Every change writes the head key, so a gap in that key's version restarts the watch. |
| 13766 and 14685; 3.5.0 to 3.5.5 | Members diverge after a crash. | Refused, also in an external etcd. |
| 18667 | A logged transaction that reads a compacted revision is inconsistent. | Reads of a past revision stay out of the log. |

We did not reproduce 20418. The tests check that reads are log entries, and replay a watch with a gap.

## Options for reads

Refusing the affected versions would refuse Debian's package. The other options alternated every 4 s during sweeps of
40,000 loops at speed 40, on five 8-core virtual machines with etcd 3.4.23. Cells are the range over the nodes of a read's p99 in
ms, from 3 to 22 s of samples each, so they are noisy.

| option | run 1: leases | run 1: saves | run 2: between rounds | run 2: saves |
| --- | --- | --- | --- | --- |
| ReadIndex (unsafe) | 31 to 134 | 78 to 432 | 31 to 66 | 50 to 100 |
| **A transaction with a write that never runs** | 108 to 886 | 114 to 202 | 72 to 141 | 115 to 123 |
| A logged barrier, then a local read | | | 110 to 213 | 82 to 122 |

The medians differ by about 2 to 5 ms. We expected the barrier to win, because etcd 3.4 copies its read buffer for each logged
transaction, about 70 KB on every member. Its second request cost more, and grants had a p99 of 246 to 629 ms.

Not built: ReadIndex for a few hundred milliseconds after a logged request of the same term. It would recover the latency,
but a clock that stops with a paused virtual machine defeats it in exactly the case of the defect. Using ReadIndex when all members
are fixed would not help the default installation.

### ReadIndex on fixed versions, reconsidered

At 40,000 loops, etcd commits about 590 entries a second and takes 0.6 cores of a node, so we looked at this again and still did not build it.

- The fix is on the side that sends the request: pull request 21399, with 21421 and 21423 for 3.5 and 3.4, stops a member from repeating an id. The leader's queue
  is unchanged. So one older member, even a learner, makes the reads of all members unsafe.
- A worker can only poll the members' versions. A member that returns with an older binary, such as Debian's after its disk was replaced, breaks P4 until the next poll.
  An external etcd may have members that the worker cannot reach.
- We had no fixed version to test with: Debian has 3.4.23, and conda-forge 3.4.16.
- On [slow disks](slow-disks.md), ReadIndex is the slower method on a follower: 3.3 to 3.9 s in the median, against 2.6 to 2.7 s for a log entry.

## A silent node

A proposal to a silent leader is lost without an error, so the store repeats its reads when the term or its member changes.
The election timeout went from 1,000 to 700 ms, and the API client also asks a second node after 0.5 s. With each of three
local nodes paused for 6 s, the worst read was 0.5 to 1.3 s in six pauses. Before, it waited for the whole pause.
