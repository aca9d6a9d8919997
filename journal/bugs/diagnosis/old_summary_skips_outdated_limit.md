# A diagnosis of 0.3.0 was out of date on its page, and current in the list of limits

**Found by** an independent test of [an earlier fix](weaker_harm_gives_complete_limit.md).

**Cause.** The page reads the whole record. The lists and alerts read its summary, which 0.3.0 saved without curves.

**Fix.** The leader adds them when it starts without an active sweep, and after each sweep.

**Test.** `test_summary_without_curves_gets_them_after_the_next_sweep` in `tests/fleet/test_understated_curves.py`.
