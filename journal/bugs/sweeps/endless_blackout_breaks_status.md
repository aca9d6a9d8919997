# A blackout until the year 9999 broke the status and the metrics

**Found by** two independent tests, one of which named it `indefinite_blackout_breaks_metrics`. Beside a weekly blackout,
`/v1/status` and `/metrics` answered 500 once the long one had begun (G11, S12).

**Cause.** The search for the next window added 15 days to the blackout's end, and overflowed `date`.

**Fix.** The calendar ends every blackout by the year 9000, so a stored policy works as it is.

**Test.** `tests/planning/test_endless_blackout.py`.
