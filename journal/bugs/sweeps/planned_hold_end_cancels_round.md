# A hold that ends as planned can cancel its round

**Found by** [a profile of sweeps](../../sweep-time.md#at-the-limits). With 100 loops and `--max-held-fraction 0.2` (seed 9377), 21 experiments were voided as `cancelled`, although there was no fault.
In one round, three trains were lost, and three loops had already held for them. No verdict was wrong: the trains ran in later rounds.

**Cause.** Since every loop holds for a train, `Hold.required_loops` lists each neighbour that holds anywhere in the round, for all trains of that hold together.
`FutilityTracker` took a train for lost once any of them had left, even at the planned end of its hold. The detector would have accepted that train, and named the loop as a possible relay.
If no other experiment remained, the round was cancelled.

**Fix.** A train does not depend on a loop whose hold is planned to end before it. That fleet then has no void. It took 154.8 hours and 1,823 held loop-hours, against 144.9 and 1,773,
so one run of each shows no gain in time, and does not rule out a cost.

**Test.** `test_train_is_not_lost_with_a_loop_whose_hold_was_planned_to_end_earlier`.
