# A node that reached etcd but not its peers took intact evidence for lost

**Found by** a review of the evidence store, and reproduced in virtual time. After three failed reads, 1.5 s in all, the node restarted a receiver's open
tests, and its next save replaced the intact evidence. That cost held time, but no verdict or budget.

**Cause.** A live node that did not answer counted like one that had no copy.

**Fix.** The read fails, and is repeated, until that node has failed every read for 2 minutes. Evidence can be measured again, so a lasting partition
of the API ports still does not stop a sweep. A node without a heartbeat causes no wait.

**Cost.** Such analyses wait for up to 2 minutes, once for each outage.

**Test.** `test_evidence_on_unreachable_live_nodes_counts_as_lost_only_after_a_timeout` in `tests/coordinator/test_evidence_copies.py`.
