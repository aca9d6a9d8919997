# Frequent error codes on a coarse sensor raised its noise unit

**Found by** 50 further seeds of the [test with corrupt readings](garbage_readings_clear_pairs.md). On a sensor with a quantum of 7, codes in half of the readings
raised the unit from 2 to 69. A coupling of 6 true units was cleared, with a stated bound of 63.

**Cause.** A code is recognized because it lacks the channel's noise, and the steps of a coarse sensor lack it too.

**Fix.** `coarse_codes.py` uses two other properties. A code can lie off the lattice of the other readings, and it does not follow a push, so it also interrupts pushed levels.
Either makes a frequent value exact, and the existing shares decide whether it is dropped.

| three loops, a quantum of 7 and a coupling of 14; 5 new seeds | cleared before | after |
| --- | --- | --- |
| -1 in 40% of all readings | 3 | 0 |
| -1 or 0 in half of one round's readings | 1 | 0 |

**Cost.** Such a sensor's other pairs stay without a verdict, as on a coarse sensor without codes. They used to be cleared with bounds of over 14.

**What failed.** Recognizing values nearer than 30 usual changes stalled recorded series. The first version of the fix took real levels for codes in 12 holds of about 115 random fleets
with intermittent loads, large steps and delays. So each code must also adjoin the neutral level and no adjacent step, and a lattice counts only if a single reading has moved by its quantum, or if earlier holds have the same.
Without that last case, the second row cleared 1 of 5 further seeds.

**Left.** A code on the lattice is recognized only in a hold where it interrupts a pushed level twice. A pair that is cleared before that states a large bound.

**Tests.** The last four of `tests/detection/test_frequent_codes.py`.
