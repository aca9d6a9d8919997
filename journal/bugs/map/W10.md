# An alert did not restart after a withdrawn clearance, and an outage could hide one

- **Found by:** a review of the alerts' design.
- **Symptom:** A clearance that was withdrawn later in its sweep left the alert resolved. An alert that started and ended during
  an outage of Alertmanager was sent only as resolved, which notifies nobody.
- **Cause:** A resolved alert kept nothing of why it had ended, and no record said whether a destination had seen it fire.
- **Fix:** An alert keeps its reference for as long as the clearing sweep's verdict stands, and restarts if that is withdrawn. It
  also records who has accepted it as firing; the others get it with an end 10 minutes ahead.
- **Cost:** Two appended fields, one more save for each new alert, and one read per cleared alert every 5 minutes until the next
  sweep.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_alert_restarts_when_the_clearance_that_ended_it_is_withdrawn`;
  `tests/api/test_alertmanager.py`, `test_coupling_that_appears_and_resolves_within_an_outage_is_announced`.
