# A provisional verdict made the alerts forget the last sweep's harm

**Found by** an independent test of the fix for [small harms](small_harm_never_alerts.md): 3 of 6 had no alert (G9).

**Cause.** The silent record was created anew at each update, and only a final verdict set its `harmful_sweep_id`.

**Fix.** The record stays while the pair's verdict is provisional.

**Test.** `test_provisional_verdict_keeps_the_harm_of_the_last_sweep` in `tests/coordinator/test_alert_repeated_harm.py`.
