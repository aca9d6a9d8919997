# A daily effect took the times of day of its pair's steady effect

**Found by** `test_second_effect_is_dropped_only_at_its_time_of_day`, after an unrelated change had shifted its random stream. The bug was older:
on 8 of 24 seeds, the third sweep dropped a harm of 15 noise units that was still active for 10 hours a day.

**Cause.** A verdict's `evidence_spans` are the times of its confirmed effect, here 14:00 and 23:20. A further effect gave up its own times if it had
shown near any one of them. The next sweep drops an effect that is absent at any one of its times, and so dropped it at 14:00.

**Fix.** A further effect keeps its own times unless it showed near each of the verdict's. None of the 24 seeds then drops it.

**Test.** `tests/detection/test_effect_times.py`.
