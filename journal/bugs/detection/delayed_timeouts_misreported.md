# Timeouts that became frequent after a delay were cleared or sized at the timeout value

**Found by** an independent test of the detector. Timeouts of 5,000 rose from 5% to 62% of the readings, 3 trials after the push, which raises the
mean by 2,793. Of 10 pairs, 3 were uncoupled with bounds of 0.7 to 1.5, and 3 were sized at 4,900 ± 0.55.

**Cause.** Dropped values were scored only within the undelayed pulses, and the delayed ones raised the background. Seven pushed readings sufficed for a
clearance, whatever they showed. Once the value was restored, the robust fit sized the more frequent of the two levels.

**Fix.** `event_rates.py` scores a change of the rate of a channel's isolated values at each delay up to 20 trials, with the other readings' rate integrated out.
A clearance needs evidence against a change by 30% of the readings at each delay up to 4 trials. `value_rates.py` fits the delay and the size to the counts, and a train tests the occurrences.

| 16 or 20 fleets of 2 and 4 loops; 5% to 62%, delay 3 | cleared | beyond 3.5 errors |
| --- | --- | --- |
| Only the delayed score, with the shape search of a spread | 2 of 20 | 3 |
| And sizes from the counts | 3 of 16 | 0 |
| **And a clearance that needs evidence against a change** | 0 of 16 | 0 |

From 2% to 37% and from 20% to 70%, all 16 were coupled and within two errors.

**Cost.** Without a coupling, that last step raised the held time from 2.5 to 3.7 hours with 5% timeouts, and from 4.8 to 6.7 with 20%. Channels without exact values pay nothing.

**Longer delays.** At 8 trials, 7 of 16 were cleared before the last step. A clearance therefore needs that evidence at each delay up to 20 trials, or a quarter of the cap.
At 8 and at 16 trials, 24 of 24 were coupled and within two errors. Two uncoupled loops with 5% timeouts hold for 4.1 loop-hours.

**Left.** On a channel that has shown no timeout, the few late ones of a single pulse pass for spikes: 3 of 9 were cleared at 16 trials. That is beyond the lag that the verdict states.

**Test.** `test_delayed_rise_of_the_timeout_rate_is_found_and_sized` in `tests/detection/test_value_rates.py`.
