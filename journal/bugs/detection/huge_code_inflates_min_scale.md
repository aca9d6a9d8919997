# One hold of a huge error code cleared real couplings

**Found by** the test with corrupt readings. After a hold in which 95% of the readings were -9e17 or infinite, the noise unit rose from 0.96 to 7,790,
and two couplings were cleared. The clearances were withdrawn four rounds later.

**Cause.** The least scale is 1e-14 of the level, and the level was the baseline of the newest hold alone.

**Fix.** It is the smallest baseline of all holds.

**Test.** `test_hold_of_huge_values_does_not_raise_the_min_scale` in `tests/detection/test_frequent_codes.py`. The seed that showed it had [further causes](garbage_readings_clear_pairs.md).
