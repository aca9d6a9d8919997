# A new `max_concurrent_pushes` ignored a quarantined push

**Found by** an independent test of leases and stops on real processes. With a limit of 1, a second sender pushed beside a paused
one.

**Cause.** The quarantined lease had no concurrency lock, or one above the new limit.

**Fix.** Each such quarantine blocks the highest free lock. A worker's first grant under a fleet version compares the revision of
the quarantines, so a lagging mirror cannot grant.

**Tried.** By argument: comparing that revision in every grant would deny one after each voided lease of the fleet.

**Test.** `tests/coordinator/test_push_limit.py`.
