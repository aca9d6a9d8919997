# One noisy pulse ended a range long before a harmful band

**Found by** a test of another fix, and as a lead of an independent test of limits. A band from 0.25 to 0.75 gave a complete limit of 0.04.

**Cause.** An irregular curve follows each pulse, so one that read 1.9 tolerances set the limit. The limit then seemed precise, and was not refined.

**Fix.** A limit is also refined while the curve peaks, and is small again further out, before any harm is certain. The pulses have the same budget.

**Test.** `test_one_noisy_pulse_does_not_end_the_range_long_before_a_harmful_band` in `tests/fleet/test_understated_curves.py`.
