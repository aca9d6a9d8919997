# A receiver with a delay voided every push of a slew-limited sender

**Found by** `tests/simulation/test_ramped_pushes.py`, once reads during ramps had changed its random draws. Without any fault, one pair ended undecided after ten voids for `missing_phase`.

**Cause.** Readings within a ramp are guard cells, shifted by the receiver's own delay. The shortest hold ends one trial after the ramp back, so a delay of over a trial masked the only reading of the closing phase. Each retry had the same plan.

**Fix.** The last reading shows that the phase exists, also if it is a guard cell. It is still left out of the fit. After a push without a ramp, a delayed channel's closing reading shows no neutral response either.

**Cost.** None.

**Test.** `test_uncoupled_verdicts_cover_the_true_own_lag` in that file.
