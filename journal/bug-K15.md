# A revoked credential can make emergency stops on a node without a quorum that lost its disk

Status: open

**Found** by a review of the design of credentials.

**Why it stays.** Such a node, alone, has the same state whether or not the revocation happened, and it must accept the
stop of a valid credential. So no rule can refuse only the revoked one. Asking the reachable peers would narrow the
case, but delays every stop, and lets a peer with an outdated disk refuse a valid one; it was not built. The credential
can create and list stops, and release none. Replacing the signing key ends that.

**Test.** `test_revoked_credential_makes_no_stop_on_an_isolated_node_with_an_empty_disk`, expected to fail.
