# A confirmed coupling that is active four hours a day can be cleared under faults

Status: open

**Found by** simulations of a second sweep under faults: 5 of 20 were cleared, and 3 after [the fix of N1](bug-N1.md).

**Cause.** If faults void the looks in the hour before its time of day for a whole day, looks in the hour after suffice. The
coupling may have ended by then. Requiring both hours leaves removed couplings undecided at the deadline, which was N1. Nothing
further was tried.

**Test.** `test_coupling_that_may_end_at_its_time_of_day_is_not_cleared_by_later_looks_alone` in
`tests/detection/test_open_bugs.py`.
