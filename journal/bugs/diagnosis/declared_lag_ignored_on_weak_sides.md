# A diagnosis sought slow parts that the channel's declared lag excludes

**Found by** two reproductions of earlier Optuna faults, whose range no longer arrived within their 400 s. Their channel declares `max_lag_seconds: 0`.

**Cause.** [Helpful](slow_harm_on_helpful_side.md) and weak sides were sustained on every channel, and the limits then once more: three holds of the whole cap instead of one.

**Fix.** Those sides are not sustained if the short pulses cover the declared bound, on which a sweep relies too. Harmful corners still are,
and a slow part that shows there brings the other checks back.

**Test.** `test_helpful_side_is_sustained_unless_short_pulses_cover_the_declared_lag` in `tests/diagnosis/test_sustained.py`.
