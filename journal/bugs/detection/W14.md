# A confirmed coupling that is active four hours a day could be cleared under faults

**Found by** simulations of a second sweep under faults: 5 of 20 were cleared, and 3 after [the fix of N1](../sweeps/N1.md).

**Cause.** If faults voided the looks in the hour on one side of its time of day for a whole day, looks on the other side sufficed. The coupling may have ended by then, or not yet begun.

**Fix.** After such a day, the missing window grows to three hours instead of being dropped. Looks on both sides are then at most four hours apart, so no
active interval of that length fits between them. One look within ten minutes of the time itself also suffices. The look that widens the window is planned at once, not on the last day.
Looks at a required time do not double in length, and a test that has one of its windows yields to the pair's other tests, which it could starve.

**Cost.** A removed coupling stays undecided, and keeps its verdict, if faults void those three hours every day: the looks then cannot tell. N1's scenario decided every pair
on all 17 seeds that had failed, in 17 to 125 hours.

**Tests.** `test_coupling_of_four_hours_a_day_is_not_cleared_from_one_side_after_a_lost_day` in `tests/detection/test_recurrence.py`, and `tests/coordinator/test_sweep_second_window.py`.
