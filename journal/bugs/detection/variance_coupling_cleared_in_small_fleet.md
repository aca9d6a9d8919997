# A rise of the variance between two loops was mostly cleared

**Found by** an independent test of verdicts on a real cluster. 4 to 8 of 10 pairs were saved as uncoupled, with bounds of 6 to 19
where `min_effect` was 2.

**Cause.** The sender's pulses and trials made up most of the first hold, so its noise became the channel's scale, against which a
spread was judged.

**Fix.** The changes outside all pulses bound the scale, and events are judged against that bound. The pulses and trials of a
sender with a spread stay out of the noise unit. [Irregular responses](../../irregular-responses.md) has the cost.

**Test.** `test_spread_that_dominates_the_first_hold_stays_out_of_the_noise_unit` in
`tests/detection/test_irregular_responses.py`.
