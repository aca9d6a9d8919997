# A verdict of a reduced amplitude gave a complete limit at the full one

**Found by** an independent test of changing fleets, on real processes. After an amplitude reset, the range allowed 25 tolerances on a channel that the verdict at half amplitude lacked.

**Cause.** A diagnosis measures only the verdict's channels, and amplitudes were compared only for the receivers that it does not cover.

**Fix.** A covered receiver is `undecided` too if a range reaches beyond its verdict's pushes. A retest and another diagnosis end the mark.

**Test.** `test_verdict_of_a_lower_amplitude_gives_no_complete_limit` in `tests/fleet/test_understated_curves.py`.
