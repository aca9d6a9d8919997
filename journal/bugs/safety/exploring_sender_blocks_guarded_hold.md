# A sender whose trials violate a neighbour's guardrail kept that neighbour from holding

**Found by** running a guardrail test with other seeds. In 2 of 8 sweeps of two loops, the uncoupled pair had no verdict after 25 hours.

**Cause.** The sender's hold began after the neighbour's. A loop ends its hold at once if its guardrail has been violated for some
trials, so the round was futile before the sender had reached neutral.

**Fix.** A reduced loop holds earlier than the other loops of each job, by the time that a violation of the reporting loop needs to
end. All 8 sweeps decide the pair, in 3.7 to 6.6 hours.

**Cost.** Each hold of a reduced loop is longer by three lags and four trials of the reporting loop.

**Test.** `test_loop_holds_although_the_trials_of_its_neighbor_violate_its_guardrail` in `tests/coordinator/test_reduced_senders.py`.
