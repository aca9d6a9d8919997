# A coupled neighbour's trips passed for a delayed response of an uncoupled sender

**Found by** two existing tests, after [coupled pairs got washouts](confirmed_probe_hides_late_release.md) and the rounds changed. On a channel that one neighbour trips to 999, another pair stayed open for 100 rounds or ended undecided.
And a probe without any timeouts was listed with an effect of -9 ± 55.

**Cause.** The test of rates left out only the responses with their own shape. Rounds repeated the order of the two senders' pulses, so the trips followed the uncoupled one's at a similar delay.
The false effect was a fall of the rate, against timeouts that the other probe's release left early in each hold.

**Fix.** The test also leaves out the responses to a confirmed sender that reach halfway to an isolated value. That sweep takes 32 rounds instead of 100. A change of a rate that is smaller than its error is no response.

**What failed.** Leaving out that neighbour's exploration instead: three pairs were still open after 50 rounds.

**Tests.** `test_trip_to_an_exact_value_is_a_coupling` in `tests/detection/test_error_codes.py`, and `test_late_release_of_timeouts_is_sized_within_two_errors` in `tests/detection/test_value_rates.py`.
