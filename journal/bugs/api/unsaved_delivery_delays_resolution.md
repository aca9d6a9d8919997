# A resolution came 10 minutes late if the alert's delivery had not been saved

**Found by** `test_failover_and_outage_lose_no_alert`, which failed in about a third of its runs after the fix of [W10](../map/W10.md).

**Cause.** An alert that ends before its first delivery is announced for 10 minutes. A leader that died between a post and
the save of its delivery, or a post that timed out, made a delivered alert look like that.

**Fix.** Before it announces an ended alert, the leader asks Alertmanager whether that alert already fires.

**Test.** `test_alert_whose_delivery_was_not_saved_resolves_at_once` in `tests/api/test_alertmanager.py`.
