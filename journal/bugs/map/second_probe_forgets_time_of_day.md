# The effect of a second probe was dropped at other hours

**Found by** an independent test of changing fleets, on real processes. It is [the bug of a second channel](second_channel_forgets_time_of_day.md), on one channel.

**Cause.** Beside that one, a coupled sender's other probe ends after 12 looks without being cleared, and only a cleared test requested its time of day.

**Fix.** Such a probe stays open and requests its windows, if an earlier response has dated it.

**Test.** `test_second_effect_is_dropped_only_at_its_time_of_day` in `tests/fleet/test_daily_effects.py`, with `is_other_probe`.
