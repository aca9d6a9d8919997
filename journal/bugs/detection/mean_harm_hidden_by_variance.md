# A harm of the mean was dropped beside a larger spread, and the limit allowed it

**Found by** an independent test of verdicts on a real cluster. A mean of 10 from position 0.2 and a spread of 60 from 0.85 gave a
complete range up to 0.75 in 5 of 6 pairs.

**Cause.** A test had [one moment](variance_harm_hidden_by_mean.md), and a diagnosis measured only the listed moments.

**Fix.** A verdict lists both moments, and the mean gets up to 120 pushed readings. That shows a third of the spread. A mean of
`min_effect` beside a spread of 60 would need 8,000, so a diagnosis always measures the mean of a channel with a spread too, at
the smaller pushes where it shows. That costs up to an hour of two loops' holds per probe, and one more target in a diagnosis.

**Test.** `test_spread_does_not_hide_a_smaller_harm_of_the_mean` in `tests/detection/test_irregular_responses.py`.
