# After a narrower push, a harm that grew stayed removed

**Found by** an independent test of limits. After `high` was lowered to 0.4, the harm there grew from 3.5 to 24, and no alert fired.

**Cause.** It was compared with the diagnosed verdict's 28, which was measured at 1.

**Fix.** It is also [compared with the curves](weaker_harm_gives_complete_limit.md), at its own push.

**Test.** `test_growth_under_a_narrower_push_restores_the_alert` in `tests/fleet/test_understated_curves.py`.
