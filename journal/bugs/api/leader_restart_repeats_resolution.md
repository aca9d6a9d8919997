# A leader's orderly restart repeated a resolution

**Found by** an independent test of alerts, which ended the leader 0.5 s after a resolution was accepted (G10).

**Cause.** The delivery stayed in memory until the tracker's next update, up to 5 s later.

**Fix.** A delivery starts that update at once. A post and a save cannot be one transaction, so a leader that dies between
them still repeats the resolution. Saving first would lose it instead.

**Test.** `test_delivery_of_a_resolution_is_saved_at_once` in `tests/api/test_alertmanager.py`.
