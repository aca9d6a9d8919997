# After a change of a channel's unit, a daily coupling was cleared at other hours

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A coupling acted only at some hours. Its channel got a `unit`, and the next sweep, at other hours, made the pair
  `uncoupled` and resolved its alert.
- **Cause:** Opening a pair drops the effects in an old unit, and a verdict's times were read only for the effects that it kept.
- **Fix:** `_keep_response_times` stores those times as observed responses, which have no size. That alone cleared the test's
  coupling by a push in the hour before it starts, so such a response also needs both windows, like any former coupling.
- **Cost:** After a change of unit, clearing a former coupling waits for its time of day. No stored format changes.
- **Test:** `tests/fleet/test_changed_clearances.py`, `test_daily_coupling_is_cleared_only_at_its_time_of_day`.
