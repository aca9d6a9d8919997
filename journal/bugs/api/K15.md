# A revoked credential can make emergency stops on an isolated node that lost its disk

Status: open for a node that reaches no other. Fixed for every other node without a quorum.

**Found** by a review of the design of credentials.

**Cause.** Without a quorum, a node knew only the revocations on its own disk.

**Fix.** Such a worker asks the other nodes for their lists every second, and refuses what any of them revokes. They answer from memory or disk, so they
need no quorum either. An earlier argument against this was wrong: the queries run in the background and delay no stop, and a revocation is never
withdrawn, so an outdated peer refuses no valid credential. The exception is a peer with a disk from before a restore, which also knows the revocations that the restore dropped.

**Cost.** A request in a worker's first 1.1 s waits for the first query, if a peer is silent.

**Why the rest stays.** A node alone with an empty disk has the same state whether or not the revocation happened, and must accept the stop of a
valid credential. So no rule can refuse only the revoked one. That credential can create and list stops, and release none.

**Tests.** `test_node_with_an_empty_disk_and_no_quorum_learns_revocations_from_a_peer` in `tests/api/test_revocation.py`, and the expected failure beside it.
