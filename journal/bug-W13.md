# One noisy round raised a deadline warning, and the expected end can be several times off

Status: open (the accuracy; the false warning is fixed)

**Found by** the [measurements of the forecast](sweep-forecast.md). With `--harsh --faults`, seed 2 and 400 loops, the first forecasts were 115, 314, 102 and 103 hours, against a deadline of 168.

**Cause.** Each forecast uses only the current requests, and one round can overestimate the noise of many channels.

**Fix.** A forecast beyond the deadline counts only if the previous round's was too. Until then the earlier end stands. The first forecast of a leader, and one whose earlier end is within a round, count at once.

**Cost.** A true warning can come one round later.

**Open.** The last few pairs decide when a sweep ends, and their requests do not show how often they will be repeated. Seven other models [were no better](sweep-forecast.md#the-longest-request-of-a-probe).
In [N3](bug-N3.md)'s trace, the expected end was hour 93 while the sweep ran to hour 166, because a pair is counted only until its next window. No further model was tried.

**Tests.** `test_only_consecutive_forecasts_beyond_the_deadline_raise_a_warning`, and `test_expected_end_allows_for_windows_that_faults_void`, expected to fail.
