# A periodic veto leaves the pairs of a slow channel undecided

Status: open

**Found by** the simulations for [vetoed_washout_blocks_clearance](vetoed_washout_blocks_clearance.md). An owner vetoes for 2 trials of every 50 or 70. On a channel that its own loop does not move, the pairs wait for a day and end as `owner_veto`.

**Cause.** The default lag bound of such a channel needs holds of about 77 trials, and the planner does not learn the interval between vetoes.

**Tried.** A cap that is learned from the vetoes. That entry has the figures: most pairs still ended undecided, or held three times as long.

**Test.** The last case of `test_periodic_veto_delays_no_clearance_by_a_backoff` in `tests/coordinator/test_sweep_vetoes.py`.
