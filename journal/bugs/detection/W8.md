# Two kinds of signal seemed to miss more than a tenth of their couplings

**Found by** `benchmarks/false_alarms.py`: `strong_lagged_neighbors` missed 11.5% and `slower_neighbor` 10.6%, of 104 each.

**Cause.** None was found. Both figures are within one standard error, 3 points, of the allowed 10%.

**Result.** After [the check of coincidences](../../irregular-responses.md), on new seeds, `slower_neighbor` missed 6 of 130 in fleets of 30 loops, and 3 of 108 in
fleets of 14. `strong_lagged_neighbors` missed 3 of 120 in fleets of 12; its run with 30 loops did not finish. With [washouts](../../washouts.md), `slower_neighbor` missed 4 of 216 in eight further fleets of 14, and `strong_lagged_neighbors` 2 of 120 in six of 12. Nothing was changed for them.

**Test.** `test_pooled_miss_rate_has_not_doubled` in `tests/detection/test_error_rates.py` guards the rate. No cheap test tells 11% from 10%.
