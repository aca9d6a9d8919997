# One noisy round raised a deadline warning, and the expected end can be several times off

Status: open (the accuracy; the false warning is fixed)

**Found by** the [measurements of the forecast](../../sweep-forecast.md). With `--harsh --faults`, seed 2 and 400 loops, the first forecasts were 115, 314, 102 and 103 hours, against a deadline of 168.

**Cause.** Each forecast uses only the current requests, and one round can overestimate the noise of many channels.

**Fix.** A forecast beyond the deadline counts only if the previous round's was too. Until then the earlier end stands. The first forecast of a leader, and one whose earlier end is within a round, count at once.

**Cost.** A true warning can come one round later.

**Second fix.** In [N3](N3.md)'s trace, the expected end was hour 93 while the sweep ran to hour 166, because a pair was counted only until its next window.
The forecast adds the median number of days on which the recent void fraction loses every attempt of a window: two days at 96%.

**Open.** That fraction needs over a day of voids to get there. In the expected failure, the forecast after six voided rounds is 7 hours, and the sweep takes 81.
Otherwise the last few pairs decide when a sweep ends, and their requests do not show how often they will be repeated. Seven other models [were no better](../../sweep-forecast.md#the-longest-request-of-a-probe).

**Tests.** `test_only_consecutive_forecasts_beyond_the_deadline_raise_a_warning`, `test_forecast_counts_the_days_whose_windows_faults_void`, and `test_expected_end_allows_for_windows_that_faults_void`, expected to fail.
