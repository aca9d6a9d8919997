# A late release below 10 noise units was cleared with a bound below its size

Status: open

**Found by** simulations of [washouts](../../washouts.md). A step of 3 noise units that the sender's trials keep on, released after 30 trials, was cleared in 7 of 16 pairs, with bounds of 1.1 to 1.9 for releases of up to 60 trials.

**Cause.** A washout counted only the level shifts that the fit had selected. A smaller step passed for drift, and masked looks set the bound.

**Partial fix.** `release_steps.py` estimates the fall within each washout, and pools the rises at the pulses after washouts. A rise of 2.5 errors that may reach `min_effect` keeps the washouts and starts the search for a shape.
A shift may lie two readings before its pulse. Each bound states `release_effect`, the size that these estimates exclude.

| size, release in trials | cleared | with a `release_effect` below the size |
| --- | --- | --- |
| 5, 10 | 0 of 48 | |
| 4, 45 | 2 of 48 | 1 |
| 3, 30 | 5 of 48 | 0 |
| 3, 10 | 7 of 48 | at least 2 |
| 2.2, 30 | 13 of 24 | 0 |

**Cost.** Uncoupled loops hold 2% longer on white noise, 5% under a random walk, and 25% with a level shift every 40 trials; the last two include [the check of levels](late_release_cleared_by_chance.md). `ChannelBound` has a trailing field, which an earlier node ignores.

**What failed.** Searching a shape after a single shift, or beside another probe's shape, gave the other probe the release at each hold's start in 1 of 20 pairs.
With shapes found sooner, three trains without room for a release discarded its looks before the pair could end as `too_slow_for_cap`; such trains discard none.
The steps are not tested on a coarse sensor.

**Left.** One pulse after a washout has a single edge, and the response itself raises the fitted drift, so it excludes about twice `ruled_out_effect`. Excluding `min_effect` would take several washouts for every pair.

**Tests.** The last two of `tests/detection/test_masked_releases.py`. `test_late_release_just_above_min_effect_is_rarely_cleared` in `tests/detection/test_open_releases.py` shows what is left.
