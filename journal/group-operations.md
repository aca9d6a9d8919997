# Setting up, supervising and backing up data groups

[docs/deployment.md](../docs/deployment.md#data-groups) describes the result, and [data-groups.md](data-groups.md) the store's side.

## One supervisor for every etcd

Member recovery, compaction, the quota, leadership and the corruption checks all read a `NodeConfig`. A group's members and data directory are the only things that differ.
So `NodeConfig.select_group` returns the node's configuration as if the group were the only etcd, and that code runs on it unchanged. Passing a new type through all of it was not tried.
Only compaction differs: a group does not wait for a round's last lease, because no grant writes there.

A member has its own recovery port. One port with the group in its path would save two ports on a node with several members, but most nodes have one.

## Which etcd is which group

All members have certificates of one authority, and a wrong directory or `node.json` can put any disk behind any port. The worst case is silent: a group that has lost all disks starts empty, and its receivers then have no verdicts.

| option | result |
| --- | --- |
| A key in each group with its index | A client would check it once, and miss a later replacement. Checking it in every transaction costs a compare, and covers no watch. |
| **The control etcd records each group's etcd cluster id** | Every reply has that id, and every bootstrap draws a new one. So the check is free, and covers watches, empty groups and groups from before a restore. |

The record is written only while the control etcd is uninitialized or restoring, and its format last. So no node initializes a group later.
Each group also gets an epoch key, because the recovery rules order a member's disks by it.

## Backups

A backup is the union of all keys, in the earlier file format. A key's group follows from the key, so a restore into any number of groups only routes them again.
Migrations run in each store by itself, which needed one obsolete prefix to be placed beside the keys that it is merged with.

Stopping all writes for a snapshot would delay grants. Instead the backup reads the groups' revisions, then the control etcd's, and repeats that if the fleet's head or the sweep's control record changed meanwhile.
A save that falls between the two is lost like any later one.

We had assumed that an offline backup is consistent enough. An independent test restored a control etcd that was one sweep older than its groups. The next sweep then repeated an id, and completed at once with no pair measured.
A restore now raises both counters above those in the receivers' demands, and cancels a sweep that was overtaken.

The 2.6 GB of [584,000 loops](largest-fleet.md) took 71 s to read, and etcd's history lasts 90 s. So a backup now renews a pin that delays every compaction.
