# A dwell time or a ramp wasted a loop's hold budget on washouts

**Found by** an independent test of [washouts](../../washouts.md). With a dwell time of 8 trials or a ramp of 4, and a budget of 2 hours, 1 and 0 of 8 pairs were decided.

**Cause.** The planner reserved 8 phases after a washout, and shortened it to 31 or 39 trials. The detector required 70, so 6 to 24 holds did not count.

**Fix.** The planner reserves the 3 phases of one pulse, and the first dwell time passes during the washout. The detector requests only what the two loops' limits leave.
Two loops with that dwell time hold for 265 trials each, as many as without it.

**Test.** `test_dwell_time_or_ramp_wastes_no_washout` in `tests/detection/test_washouts.py`.
