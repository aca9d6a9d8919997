# Timeouts that outlasted their cause were sized too low

**Found by** simulations of [washouts](../../washouts.md). The sender's trials and pushes make 60% of the readings time out, for 15 trials afterwards.
An effect of 2,940 was sized at 1,990 to 2,580 with errors of 170. Of 9 pairs, one listed the low probe, and one was cleared.

**Cause.** The rate at neutral included the start of each hold, where the response to the sender's trials is still on. Against the timeouts of the high probe, the low one seemed to
lower the rate. And a washout looked only for shifts and abrupt changes, which a rate of 60% often lacks within 7 readings.

**Fix.** The reference leaves out what may remain of the trials' response. A probe's rate is scored and sized without the readings of other known responses.
A washout compares the count of exact values in its second half with the pulse, and with the rest of the hold.

All of 12 pairs were coupled, at 2,760 to 3,140 ± 140, and none listed the low probe.

**Cost.** Such a pair of loops holds for 21 loop-hours instead of 13, partly for [the second measurement](late_release_lists_false_probe.md) of its other probe.

**Test.** `test_late_release_of_timeouts_is_sized_within_two_errors` in `tests/detection/test_value_rates.py`.
