# Data groups

## Problem

Twenty nodes [saved 1.8 times as many analyses as five](full-size-150000.md), against a target of 3.2. One etcd committed 1,350 entries a second, and a grant took 500 ms.
The results of 500,000 loops also exceed its quota.

## What reaches etcd

We first counted every request in two simulated rounds of 2,000 loops on 9 workers (`benchmarks/store_requests.py`, seed 4301, scripted detector). The counts are for each analysis, which comes with 0.44 leases.
A worker there has few agents and merges few requests, so the reads are upper bounds for a loaded cluster.

| requests | one etcd | control, with 4 groups | control, with paced reads too | all 4 groups |
| --- | --- | --- | --- | --- |
| Grants and releases | 0.86 | 0.88 | 0.88 | |
| Renewals, and the sender's hold in its lease | 0.56 | 0.47 | 0.48 | |
| Reads of leases, locks, the sole writer and the fleet's head | 1.36 | 1.49 | 1.08 | |
| Reads of the state | 0.19 | | | 0.52 |
| Saves | 0.49 | | | 0.89 |
| Fences | | 0.02 | 0.02 | 0.02 |
| Periodic, and other | 0.37 | 0.35 | 0.37 | 0.05 |
| **Keys written** | **10.3** | **4.4** | **4.4** | **6.0** |

We had expected the saves to dominate. They are 58% of the keys and most of the bytes, but **only 18% of the requests**, because they merge well. Most requests belong to leases.
We had also planned to move `hold/`, which turned out to be 0.01 to 0.04 keys for each analysis. It stays, and so does `incarnation/`, whose read now shares a request.

A query of one loop's couplings took 0.98 requests, because 100 readers on 80 workers rarely share one. At 900 queries a second that is most of the log.

## Placement

| option | for | against |
| --- | --- | --- |
| By partition | A round and most queries need one group, so an outage stalls only its partitions. | Partitions are cut again at each sweep, and borders share receivers. It needs a stored directory, moves and tombstones, and a backup that knows the directory. |
| By the hash of a resource | No directory. | A loop's neighbours are still in several groups, and a loop that moves to another resource changes its group. |
| **By the hash of the receiver's id** | The key alone gives the group, so a restore can change the number of groups. Groups are even, and nothing ever moves. | Every round and most queries need every group. A batch of saves is split, so there are 1.8 times as many in total. |

We built only the last. Its cost is availability: no round finishes while any group lacks a quorum. That loses no hold, because the round waits for its saves, and a sweep has a week.

## Fences

A save compared its round's plan, and the leader's and owners' writes compared their records. All of those stay in the control etcd.

- Reading the control etcd before each save is no fence, because a paused writer commits later.
- Copying each record to every group before it changes would make elections and cancellations wait for all groups.
- One generation key in each group is correct, but each finished round or fleet change would fail the saves in flight of all workers.
- **One fence for each compare** is created before the compare is checked, and deleted once it is false. `store/group_fences.py` has the argument.

The last is a `Store` that translates compares, so no caller knows of it except those that revoke. A stale write can commit between the change of the record and the revocation. Nobody has acted on the change in that group yet,
so the write is equivalent to one just before it. Without the revocation, the tests of a replaced leader and of a delayed save fail.

That argument needs a revocation wherever a process acts on a change, and we missed two such points. An independent check found that all nodes open a new sweep without the leader, so a delayed request of the last cancellation closed its pairs.
A new owner also planned before any revocation. Both now revoke first. The random fault schedules had found neither.

We first wanted each new fence to revoke the stale ones too. That would compare every running round's plan in each worker, and etcd loads a value to compare its revision. For the same reason, a revocation bisects with compares and reads no value.

## Reads

With a hash, a loop's neighbours are in all groups, so groups alone made reads worse:

| requests for each query, 100 readers on 80 workers | each store | all stores |
| --- | --- | --- |
| One etcd | 0.98 | 0.98 |
| Four groups, each worker reads each head | 0.98 | 4.9 |
| **Four groups, one node reads for all** | **0.08** | **0.39** |

The relay costs one request to a peer, and 12 ms in the mean. A real node has up to four workers that serve it, so a store gets up to four times that share, and at most 270 requests a second.
On separate machines it cost more. With 150,000 loops in real time on eight nodes and one group, a read took 42 to 75 ms in the median and 114 to 250 ms at p99, against 22 and 79 ms on one etcd.
Both workers' event loops are busy with keepalives, and both wait for a batch. In real time the stores have capacity to spare, so **a worker now uses the relay only for 2 minutes after a critical grant**.

We rejected a copy of the couplings in the control etcd, which would be a second write for each coupled save and could lag a pair's read. Answering from the mirror without a read would break P4.

A snapshot has a revision for each store. A first version used 0 for a group without couplings, which means "current", so a cursor's second page could show later couplings.

## Paced reads

An observation reads its sole writer, its leases, the locks and the fleet's head in turn. Those now share one request of a worker every 0.25 s, which bounds them at 320 a second on 80 workers, plus one for each further 128 keys.
In the simulation it saves only 0.4 requests for each analysis, because its workers are nearly idle. The analyses then start less aligned, which adds 0.2 requests in the groups.

The state and the head were one read in one etcd. We assumed that the head only had to be the later of the two, because the save would then fail. But a whole reconciliation fits between them,
and the detector raised an error on a state with a sender that the fleet no longer had, in 3 of 60 fault schedules with fleet changes. An analysis now reads the state's revision again if its neighbourhood was reconciled recently.

We rejected taking the fleet's head from the watch. The analysis must see a loop that joined during the hold, and a watch can stall.

## The leases' entries

With 40,000 loops at speed 40 and two groups, the control etcd still committed 1,000 entries a second at 130 grants. We let renewals and senders' holds wait for the next release and join its transaction ([diff](data-groups-deferred-writes.diff)).
The simulation had one round of 2,000 loops on three workers, with all batch intervals 40 times as long:

| control requests for each analysis | grants and releases | renewals and holds alone | all |
| --- | --- | --- | --- |
| **Unchanged** | 0.73 | 0.17 | 1.33 |
| Renewals join releases | 0.73 | 0.17 | 1.33 |
| Holds too | 0.73 | 0.32 | 1.47 |
| Holds too, without a second write of a waiting hold | 0.73 | 0.15 | 1.31 |

Those writes were already merged well, so the gain is 2%, and it shortens a renewal's margin. We dropped it. Grants and releases are the floor, at 1.9 entries for each lease.
Merged grants would share a token, and a release that waits for others keeps its locks from the next sender, who asks 0.3 trials later. We built neither.
With groups, a worker checks the epoch every 10 s instead of every second, which saves 90 entries a second on 100 processes.

## The workers' CPU time

The workers took 47 ms for each analysis on twenty nodes, and 20 ms on five. Both are 1.6 cores of a node: 35 and 78 analyses a second. Each node had 8,000 agents in both runs.
So that time is for the agents, and does not grow with the cluster. It only looked so because fewer analyses were saved.

A profile of one worker had 670 agents at speed 15, two groups, and one round with the start of its analyses. Keepalives took 20% of the samples, requests to etcd and peers about 20%,
an analysis's inputs 6% and the routing to groups under 1%. Half of the first two is the write to the socket. No single change would gain much, so we made none.

## What remains

- Leases are the control etcd's limit. A grant and a release are one entry each, and an analysis comes with 0.4 leases.
- Diagnoses, the ledger and the fleet stay in the control etcd.
- No data moves online between groups.
