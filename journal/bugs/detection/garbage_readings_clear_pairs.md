# Holds that consist of garbage values cleared couplings

**Found by** the test with corrupt readings, on one of its ten seeds. A check after every round showed more: 7 of the 10 seeds saved a clearance
of a coupling, with bounds of up to 2e17. The test sees only those that are withdrawn and never replaced.

**Causes.** Each made the noise unit as large as the codes.

1. Codes that replace most of a hold left no readings from which to recognize them. They passed for the idle value, or for two steps of a quantized sensor.
2. Gaps below 1e-12 of a hold's range counted as rounding errors, so one reading of 9e17 became the quantum.
3. A recognized value stayed out of the unit, but its fit distorted the other residuals: units of 1e6 to 1e8.
4. Huge codes hid the noise, whose reversals had to exceed 1e-9 of the range. The floor for channels without noise then followed the codes.

**Fix.**

1. `readings/frequent_values.py` takes the noise from any hold, earlier or later. A value that repeats 30 usual changes away from every noisy level is isolated if such values fill
   an eighth of a hold, and an error code from a third (two thirds if pulses explain its runs). If a stored hold was one of those, the channel's measurement starts again.
   Two alternating values calibrate nothing until another hold shows the same step.
2. The quantum ignores isolated values, and the limit for rounding errors follows the median value.
3. On a channel with isolated values, the raw changes between the other readings bound the unit.
4. The two floors are one function in `raw_scale.py`. Its range omits isolated values, so the exception for channels that have them is gone.

**Result.** On seeds 100 to 149 of that test, checked after every round, one coupling was cleared, [on a coarse sensor](codes_on_coarse_sensor.md).

**Cost.** About 7% more analysis time on a coarse sensor. A sensor that flickers between two steps needs a second hold to calibrate.

**What failed.** Judging whether a sensor is quantized from its calmest hold alone dropped all operating values of one as codes. A gap of 5 usual changes isolated
frequent values of recorded CPU percentages: after 14 rounds, two series had 13 and 16 of 30 verdicts, against 27 and 30.

**Tests.** `tests/detection/test_frequent_codes.py`, and `test_corrupt_readings_cause_no_error_and_no_invalid_number` in `tests/detection/test_error_rates.py`.
