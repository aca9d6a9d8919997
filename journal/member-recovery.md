# Restarting an etcd member whose disk may be old

## Problem

Raft assumes that a disk never goes back. If a write reached two of three members and one of those is rolled back,
the two that lack it can elect a leader. `test_stale_majority_loses_writes_without_supervisors` shows that loss on
plain etcd. A disk cannot show that it is current.

## With a quorum

| Option | Result |
| --- | --- |
| Restart on the disk | Loses the write in the test above. |
| Always remove the member, add a learner, promote it | Safe. 2.1 to 8.6 s at 245 MB, during which a cluster of three has two voters. |
| The same, unless the log equals a record in `/dev/shm` (chosen) | A clean stop and start takes 2.5 s and changes no membership. The record is in no disk snapshot, and is deleted before etcd starts. |

etcd's strict reconfiguration check refuses a learner while another member is down, so it is off. Instead, at most
one node is ever absent from the voters, which keeps the quorum's size constant.

## Without a quorum

The status API gives the commit index, not the end of the log, so the supervisor reads the write-ahead log itself.
It verifies checksums, because a torn entry that etcd later truncates could otherwise win a tie.

Rejected without building them:

- `--force-new-cluster` on the newest member. It drops entries above that member's saved commit index, which can
  be acknowledged ones. Only `vantra backup --offline` uses it, on a copy.
- Starting once a majority reports. One absent node plus one old disk can be a write's whole quorum. That is left
  to the operator, as `--assume-lost`. The cost: after two of three nodes crash, restarting one is not enough.

Chosen: every node reports, and exactly a quorum starts, newest log first. Any election then needs the newest vote.

## What failed

- `benchmarks/member_faults.py` stalled the first version at schedule 12 with 3 nodes, and at schedule 29 with 5.
  A node had been removed for a rejoin when the quorum was lost. Its obsolete log outranked an actual voter's, and it
  started and exited forever. Now a member that has no quorum for 5 s reports its membership, and only those voters
  count. An empty voter then starts last. It votes before it has caught up, but only the newest log can win.
- The first version of that fix did not report member ids, so intact disks looked obsolete. It stalled at
  schedule 9. After the second fix, the same seeds passed 45 schedules each.
- The learner's copy first became current after its promotion. A crash in between would have turned an intact disk
  into an old one, so the order is now reversed.
- Under the space alarm, `dbSizeInUse` did not fall after a deletion and a compaction, so defragmentation never
  started. Members now defragment once per compaction while the alarm is on.
- On full file systems, writes stopped and resumed as intended, but an emergency stop could not be saved locally.
  Each node now keeps a 4 MiB file to delete.

## Later changes

A [promoted member's write](bugs/cluster/promoted_member_loses_write.md), which this entry first listed as a known gap, a
[disk from before a restore](bugs/cluster/ops_predating_disk.md) and a [damaged database](bugs/cluster/ops_damaged_database.md) extended these rules.
