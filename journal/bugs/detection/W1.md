# A delayed channel that never settles kept too large a noise unit

Status: open

**Found by** [simulations](../../raw-scale.md) with a delay of 20 s, a `min_effect` of 10 to 200, and every neighbour coupled. 4 of 100
fleets cleared 9 large couplings.

**Cause.** The pulses for such a `min_effect` are so short that every change between readings is part of a response.

**Fix.** With a `min_effect` above 2, a channel's first hold begins with a [washout](../../washouts.md) of all senders. The changes 40 trials or more after
the last move of any loop bound the scale and the noise unit. The washout also serves the clearances, so it adds no hold. It needs a hold cap of 107 trials;
under a shorter one, only the test at 2 noise units protects the channel.

**Result.** Sixteen such fleets cleared none of 220 couplings. But 2 of 64 channels kept 7 and 24 times their true unit, where 53 of 336 had kept over twice
theirs.

**The remainder.** The check for a change of the sensor's gain misfired. On a channel whose level is near 0, lagged responses raise the level and the changes between
edges by the same factor. The measurement then started again without its washout, up to twice, and the last unit came from responses. A rise counts only if a third of it
remains in the residuals of the newest hold. The fleet of seed 12 went from units of up to 23.5 to 1.1, and from 20.9 held loop-hours to 16.1.
Under a hold cap below 107 trials there is no washout, and the limit in `docs/error-rates.md` stands. Under a cap of 40 trials, 4 of 24 fleets still end with 5 to 42 times their unit.

It still misfired where the fit of large lagged responses left large residuals: a channel that had its true unit lost its washout in the third hold, and ended at 2 to 5 times that unit.
A rise from a level near 0 on a lagged channel no longer counts while the known responses can explain the new level.

The bound from washouts also pooled the late readings of later holds, in which other neighbours had resumed exploring, and so rose from 1 to several hundred.
The changes while every neighbour held now bound it too.

**What failed.** [The check of coincidences](../../irregular-responses.md), a scale with the decays removed, and a bound from the calmest
readings. None had calm readings to work with: in four fleets, most channels kept a unit of 4 to 290 times the true one.

**Tried under short caps, not applied.** The longest washout that the cap allows, with a settling time of 70% of the cap less 12 readings. Under caps of 40 and 60 trials,
1 of 54 channels kept over twice its unit, against 4 of 54 on the same seeds; other fleets held between 26% less and 9% longer. It was not run against the other tests. [short-cap-settling.diff](../../short-cap-settling.diff) has it.

**Test.** `test_delayed_channel_that_never_settles_has_its_true_noise_unit` in `tests/detection/test_washouts.py`.
`test_every_slow_channel_among_strong_neighbors_has_its_true_noise_unit` in `tests/detection/test_slow_channel_units.py` shows the remainder.
`test_slow_channel_has_its_true_noise_unit_under_a_short_cap` beside it is an expected failure.
