# Two removed hosts of three ran a second cluster

**Found by** an independent test of the manual's change of hosts. They started with their shutdown records, elected a leader and served their old data.

**Cause.** The lists of hosts were compared only before a rejoin.

**Fix.** A supervisor compares them twice a second. It runs no worker while a peer's list lacks it and that peer's cluster has a later epoch, or a pending restore while the local member lacks a quorum.
The first version of this rule [ended the workers of a current node](outdated_directory_ends_workers.md), and [forgot a later epoch](removed_majority_resumes_serving.md).

**Cost.** Two requests a second to each peer.

**Limit.** Removed hosts that reach no remaining host cannot know.

**Test.** `test_host_that_a_later_list_lacks_stays_outdated` in `tests/cluster/test_removed_hosts.py`.
