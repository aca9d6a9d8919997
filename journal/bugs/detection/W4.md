# A response with a slow part is sized beyond its errors

Status: open

**Found by** [simulations of two-part responses](../../effect-sizes.md): 42 of 90 were beyond two errors, typically sized at their immediate part.

**Cause.** Short pushes do not reveal the slow part, so none is suspected and no longer train runs. The limit for a suspicion was also relative to the effect,
whereas errors are not: 40 at once and 10 slowly was always 40 ± 0.4.

**Partial fix.** `MIN_EXPECTED_INCREASE` is a quarter of what it was, and relative to `min_effect` only. A suspicion widens the error and starts the longer trains.

The table counts sizes beyond two errors, of 16 fleets of 3 and 6 loops. A response is its immediate part, its slow part, and that part's time constant in trials.
The last column is `generate_scenario.py --loops 60 --seed 9101`, one run each. All figures predate washouts.

| design | 8 + 8, 20 | 4 + 12, 40 | 3 + 3, 20 | 12 + 4, 10 | 40 + 10, 30 | held loop-hours |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6 | 2 | 12 | 11 | 16 | 552 |
| **A limit of 0.001** | 0 | 0 | 4 | 5 | 7 | 566 |
| Only [first pushes of 10 trials](W9.md) | 1 | 2 | 12 | 6 | 11 | 560 |
| Those, and a limit of 0.002 | 0 | 0 | 7 | 2 | 5 | 532 |
| Those, one push of 30 trials for each confirmed coupling, and 0.004 | 0 | 0 | 9 | 0 | 2 | 618 |
| The same with 0.001 | 0 | 0 | 2 | 0 | 0 | 725 |

Responses without a slow part kept their errors, of 3% at 16 noise units and 11% at 4. The last row is [long-pushes.diff](../../long-pushes.diff); [W9](W9.md) says why it is not applied.

First pushes of 10 trials alone, with the limit of 0.001 and washouts, leave at most 1 of 16 beyond two errors for 40 + 10, but more than 1 for the backlog.
The push of 30 trials was not measured again, because it builds on those.

**Left.** A slow part of a quarter of the effect, or of 3 noise units, is still missed in a third of the fleets. A backlog that fills in 8 trials and drains in 2 is
beyond its errors in 9 of 16, and was in 2 of 16 with first pushes of 10 trials. Third-order lags were not measured again.

**Tests.** `test_response_that_is_half_slow_is_sized_within_two_errors` in `tests/detection/test_slow_parts.py`. Two cases of the test after it are expected failures.
