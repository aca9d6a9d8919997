# A second effect of a coupled pair was dropped at other hours

**Found by** an independent test of changing fleets, on real processes. A sender always moved one channel, and harmed another for 8 hours a day. The second sweep
started at other hours, dropped that harm of 40 noise units, and ended its alert.

**Cause.** The confirmation of any test replaced the verdict that had the times of all. A verdict also dates only its confirmed effect.

**Fix.** A confirmation moves the times of the other certain effects from `min_effect` on into the pair's evidence, and they keep its verdict provisional until their hours.
An effect that showed over an hour from the confirmation keeps its own times for the next sweep.

**Cost.** A pair that has lost one of its effects stays provisional for up to a day. On 8 fleets of five loops with two channels and constant couplings,
three sweeps each found the same couplings as before, and 22 of 24 held for as long. The other two held for 15 and 17 hours instead of 14 and 22.

**What failed.** Own times for every further effect made a repaired linear coupling wait for a second day.

**Test.** `test_second_effect_is_dropped_only_at_its_time_of_day` in `tests/fleet/test_daily_effects.py`.
