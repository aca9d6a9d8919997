# Timeouts that become frequent after a delay are cleared or sized at the timeout value

Status: open

**Found by** an independent test of the detector. Timeouts of 5,000 rose from 5% to 62% of the readings, 3 trials after the push, which raises the
mean by 2,793. Of 10 pairs, 3 were uncoupled with bounds of 0.7 to 1.5, and 3 were sized at 4,900 ± 0.55. Without the delay, 5 of 5 were
coupled and within about two errors. 7e6012e cleared 7 of 8 simulated pairs.

**Cause** (from reading the code, not traced). `coincidence.py` and `restore_caused_values` in `exact_values.py` score repeated exact values only at the
channel's own lag, so delayed timeouts are not attributed to their pulse.

**Tried.** Nothing.

**Test.** `test_delayed_rise_of_the_timeout_rate_is_found_and_sized` in `tests/detection/test_open_responses.py`. Of its 8 fleets, 3 clear the pair and 4 size it at 4,900.
