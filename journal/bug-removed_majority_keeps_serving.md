# Two removed hosts of three ran a second cluster

**Found by** an independent test of the manual's change of hosts. They started with their shutdown records, elected a leader and served their old data.

**Cause.** The lists of hosts were compared only before a rejoin.

**Fix.** A supervisor compares them twice a second. It runs no worker while a peer's list lacks it and that peer has a later epoch, or has none while the local member lacks a quorum.
The epoch keeps one node with an outdated directory from ending the workers of the current cluster.

**Cost.** Two requests a second to each peer.

**Limit.** Removed hosts that reach no remaining host cannot know.

**Test.** `test_host_that_a_later_list_lacks_stays_outdated` in `tests/cluster/test_removed_hosts.py`.
