# Whether a train's error codes were dropped depended on its draw

**Found by** a review of P6's argument. No run showed a false detection from it.

**Cause.** A value becomes an error code after runs that no pulse can have caused, and 0 after readings at neutral. Both used the
drawn pulses of a train in the same hold.

**Fix.** Every cell of a train counts as a pulse there. A code that first shows during a train is recognized a hold later.

**Test.** `test_off_state_within_a_train_is_judged_without_the_draw` in `tests/detection/test_draw_independence.py`.
