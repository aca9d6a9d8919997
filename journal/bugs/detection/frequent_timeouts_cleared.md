# A push that made timeouts 100 times as frequent was cleared

**Found by** an independent test of verdicts on a real cluster. 7 of 8 pairs were saved as uncoupled. Where one was found, a mean
of 1,455 was sized at 4,900 +- 0.55.

**Cause.** Short runs of the timeout value counted as spontaneous, also within a pulse. It became an error code, and the readings
were dropped. Outliers without an exact value were fitted as spikes.

**Fix.** A segment keeps its dropped codes. Codes and spikes count as events in the check of coincidences, and a code whose rate
rises under a push is restored as a reading. The test then has a spread, which weighs its readings, so the mean is that of all of
them. On a channel with outliers, a full probe needs 7 pushed readings. [Irregular responses](../../irregular-responses.md) has the
cost. A rate of 30% still shows in none of 4 readings a quarter of the time, and a channel that has never shown an outlier gets no
longer look.

**Test.** `test_more_frequent_timeouts_are_a_coupling` and `test_more_frequent_spikes_are_a_coupling` in
`tests/detection/test_irregular_responses.py`.
