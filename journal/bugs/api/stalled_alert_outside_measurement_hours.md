# `VantraSweepStalled` fired while a sweep waited for its measurement hours

**Found by** an independent test of the operator's tools, with real metrics and `promtool`. With hours of 14:00 to 22:00 it
fired every day. A wait for a pair's time of day, of up to 24 hours, did the same.

**Cause.** The rule excuses only `vantra_blackout`, which left out both waits.

**Fix.** `vantra_blackout` includes the time outside the sweep's measurement hours. The rule also excuses the new gauge
`vantra_sweep_awaits_time_of_day`.

**Test.** `tests/api/test_planned_waits.py`.
