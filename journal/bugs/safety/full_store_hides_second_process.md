# On a full store, other workers did not see a loop's second process

**Found by** an independent test of leases and stops on real processes. Only one node's status named the loop.

**Cause.** Presence travels only as writes. Likewise, an expired lease could not be quarantined, so it raised no alert.

**Fix.** While the store is full, a worker that sees two processes tells every node each 2 s, and the receiving worker tells its
siblings through files. Each worker also lists the expired leases as quarantines. Two processes that both connect to different
workers after the store has filled are seen only once there is space; no lease is granted until then.

**Test.** `tests/coordinator/test_full_store_reports.py`.
