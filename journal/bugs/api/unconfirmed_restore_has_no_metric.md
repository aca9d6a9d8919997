# No metric showed that a restore awaited its confirmation

**Found by** a review of the restore procedure. No lease is granted until then, but only `vantra status` named that cause.

**Cause.** The state was added without a metric.

**Fix.** `vantra_restore_unconfirmed`, and the rule `VantraRestoreUnconfirmed` in `deploy/alerts.yml`. It costs one series.

**Test.** `test_unconfirmed_restore_has_a_metric_and_an_alert` in `tests/api/test_store_outages.py`.
