# A restore formed no quorum after certificate renewals

**Found** by an independent test of backup, restore and recovery on real processes. Two nodes had directories from
separate runs of `vantra init --authority`.

**Cause.** Each run drew a new `cluster.id`, which was etcd's bootstrap token.

**Fix.** The nodes agree on a random token through their reports, which also repairs the configurations that already
differ. `init --authority` takes the id from the authority's certificate, so alerts keep their label.

**Test.** `test_nodes_with_different_cluster_ids_are_restored`.
