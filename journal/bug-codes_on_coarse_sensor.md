# Frequent error codes on a coarse sensor raise its noise unit

Status: open

**Found by** 50 further seeds of the [test with corrupt readings](bug-garbage_readings_clear_pairs.md). On a sensor with a quantum of 7, codes in half of the readings
raised the unit from 2 to 69. A coupling of 6 true units was cleared, with a stated bound of 63.

**Cause.** A code is recognized because it lacks the channel's noise, and the steps of a coarse sensor lack it too. The codes were also only 24 quanta from the level.

**Tried.** Recognizing values nearer than 30 usual changes stalled recorded series. Accepting two adjacent values as noise was not built: a hold of the codes 0 and -1
would then make the real readings the codes.

**Test.** `test_frequent_code_leaves_the_noise_unit_of_a_coarse_sensor` in `tests/detection/test_frequent_codes.py`, expected to fail.
