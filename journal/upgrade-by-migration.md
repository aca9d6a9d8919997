# Upgrades migrate the store, and releases do not serve together

**Problem.** About 50 files had a branch for an older node or agent: two ways to write a receiver, two stores for trial logs, a second copy of each
coupling, a key that withheld probes and hold caps, and a retest for a rollback. Four bug files of the last two releases came from those branches
([one](bugs/safety/mixed_upgrade_stalls_sweep.md), [two](bugs/safety/old_node_drops_provisional_flag.md), [three](bugs/cluster/ops_rolled_back_upgrade.md),
[four](bugs/cluster/absent_node_keeps_old_probes.md)), and each new field would have needed another. The fixes that they describe are now deleted.

**What the released code does.** All four releases read the key `format` once, at the start of a node, and exit on an unknown value. A running node never
reads it again. A node with the file `initialized` even starts its workers before that read.

| option | result |
| --- | --- |
| The first upgraded node raises the format. | The old nodes keep running on the migrated store, and drop the fields that they do not know. |
| An upgraded node exits while it sees an old heartbeat. | It takes its etcd member along, so the second node of a rolling upgrade ends the quorum. An old node without workers has no heartbeat. |
| A command migrates the stopped cluster. | etcd runs only inside the nodes, so the command would have to start a quorum. The operator can forget it. |
| **An upgraded node runs etcd, keeps its workers off the store, and waits for all others.** | Stopping all nodes and upgrading them one at a time both work. No data changes before the last node, so a rollback needs no code. |

The waiting node's workers still run, because they accept emergency stops, forward them to the old nodes, and serve the evidence on their disk.
The marker file has a new name, and the old one is deleted, so a reinstalled old release checks the format before its workers use the store.

**Steps have no version.** Format 2 was switched on without rewriting anything, so a store of format 2 can have records of every earlier form, and a simulation's
snapshot has no format at all. Each step therefore recognizes its old form, and leaves current data unchanged. The same property makes it resumable.

**What is not migrated.** Items are on the nodes' disks, and stops and clean-shutdown records are files, so their readers keep their defaults. A verdict
of format 1 keeps its absent `effects` and `bounds`: filling them in would hide that it has no noise unit or lag, which the diagnosis checks.
The etcd supervisor keeps its guards against a removed host of 0.3.0, which would otherwise add voters. An agent still follows the flags in `Welcome`, because agents
are upgraded before the nodes.

**Old agents.** `Hello` has no version. Requiring a field of 0.4.0 would refuse an agent that someone wrote from the protocol's page, where flags are optional.
Only the `vantra` package sends `accepts_hints`, so that field without `keeps_stop_session` identifies a package before 0.4.0.

**Wrong guess.** I took all evidence of format 1 for the first detector's array. Release e847266 has today's map with digests of readings, and its fixture failed.
A release of format 2 could also copy the array into an item, by saving a state whose evidence it had not changed. The migration detaches such bundles.

## Measurements

`python -m verification upgrade` replaced three nodes of 3c45936b with d7872d8f, 20 s apart, during a second sweep of 10 loops (seed 9451, speed 80, two cores), with the old agents.
The last old node planned a round alone. After its stop, the first new node had a quorum in 6 s and planned a round in 12 s. One push in progress was quarantined until its agent reconnected.
All 30 checks of the history passed, the first map kept every value, and both the sweep and the one in the old backup completed.

On real processes, a stop that was sent only to an upgraded node reached the old ones, and that node was then rolled back. With `--assume-lost`, two nodes migrated the store, and
the third exited with `the store has format b'3'` when it returned with 0.4.0. Agents of e847266 and 7e6012e logged the request to upgrade.

With 40,000 copies of a fixture's receiver on one etcd member, on a busy machine, the migration took 33 s from format 2, which it only reads, and 139 s from format 1.
Real records are larger. One run each.

**Limit.** A node that was declared lost and returns with its old marker file starts its workers while it reads the format. It exited before they listened,
but without a quorum they would be running already, and could write for the fraction of a second until that read succeeds.
