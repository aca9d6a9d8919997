# With `max_concurrent_pushes`, a quarantine denied leases on unrelated resources

**Found by** an independent test of leases and stops on real processes. 15 of 17 experiments were void as `lease_denied`.

**Cause.** Both planners numbered the concurrency locks from 0, whoever held them.

**Fix.** They use only the locks that no quarantine blocks. If there is none, the pairs wait as `quarantined`, and no loop is
held.

**Test.** `tests/coordinator/test_push_limit.py`.
