# An alert from after a restored backup was never resolved

**Found by** an independent test of restores with a real Alertmanager. The pair was measured as uncoupled, and its alert fired until it expired 24 hours later.

**Cause.** The leader compared Alertmanager's state only with the alerts in the store, which the restore had rolled back.

**Fix.** It also resolves an alert of its own `cluster_id` that the store lacks, once a verdict from after the alert's start clears that channel at the full amplitude.
Resolving every unknown alert at once was rejected: the harm may persist, and a rehearsal of a restore has the same `cluster_id`.

**Cost.** One query of each Alertmanager every 5 minutes, also without a resolution.

**Test.** `test_alert_that_the_store_lacks_ends_with_a_later_clearance` in `tests/api/test_alertmanager.py`.
