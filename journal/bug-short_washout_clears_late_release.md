# A late release is cleared if the loops' limits shorten its washout

Status: open

**Found by** an independent test of [washouts](washouts.md). A step of 50 noise units, released 30 trials late, was cleared in 3 of 4 pairs under a cap of 40 trials.
With a dwell time of 12 trials, one pair was cleared and one listed a false effect of the low probe.

**Cause.** A washout lasts at most 60% of the cap. Vetoes, budgets, windows or repeated faults halve it, and finally waive it. The verdict does not state the release that it rules out.

**Tried.** Requiring the whole washout [left uncoupled pairs open](bug-vetoed_washout_blocks_clearance.md). [A smaller reserve](bug-slew_limit_washouts_exhaust_budget.md) lengthened
the washouts of loops with a dwell time: with 12 trials, 2 of 2 simulated pairs stayed open for 40 rounds, and with 8 both were coupled.

**Test.** `test_late_release_is_not_cleared_under_a_short_cap` in `tests/detection/test_open_releases.py`.
