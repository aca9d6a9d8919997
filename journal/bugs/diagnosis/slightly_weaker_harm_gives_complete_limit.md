# A harm that was less than a quarter weaker during the diagnosis gave a complete limit

**Found** as the remainder of [a fix](weaker_harm_gives_complete_limit.md). With a dead zone of 0.2 only while the diagnosis ran, the range included it, and allowed 7 tolerances.

**Cause.** The curves could miss a quarter of the verdict's harm. That margin suits a change of gain, which scales the harm at the limit by as much.
A threshold that moves adds the whole difference to it.

**Fix.** Where such a move would explain the difference and make the limit unsafe, the margin is four standard errors, `min_effect` and 8%. A new result is then `inconclusive`,
and a later verdict outdates an old one. Lines and saturated curves keep the quarter, so a gain that varies by 15% leaves their safe limits complete.
Joint probes are pushed again from an unexplained 4%, so that a small interaction does not count as a weaker harm.

**On plants that do not change.** 53 simulated pairs of loops had random shapes, sizes of 6 to 300 noise units, lags, quanta and correlated noise.
None of their 133 harmful effects was newly marked. The largest excess that was not marked before had 3.6 errors.

**Cost.** Up to two more pulses for each joint probe. On a dead zone or a parabola, a gain that falls by over 8% cannot be told from a threshold that moves, so it makes a safe limit incomplete.

**What failed.** A margin of 4%, with which those simulations ran. On real processes, the ends of curves for a constant harm of 300 lay from 3% below it to 5% above, and one such limit was incomplete.

**Later.** Any threshold fails by chance: an onset that moved by 10% measured below 7.5% in about 1 of 13 draws. From 4% on, a complete limit now moves by the difference, plus two errors, over the slope.
That is safe only if the slope has stayed, which the one push of a verdict cannot show, so a larger difference still makes the result incomplete.

**Left.** A threshold that moves without changing the harm at the extreme leaves no evidence in any verdict. One that changes it by under 4% is accepted too, and can add that much harm at the limit.

**Tests.** From `test_harm_that_starts_later_during_the_diagnosis_gives_no_complete_limit` on, in `tests/fleet/test_understated_curves.py`.
