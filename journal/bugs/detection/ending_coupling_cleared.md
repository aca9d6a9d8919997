# A coupling whose active hours end soon after its first look can be cleared

Status: open

**Found by** a test of six couplings that end 36 minutes into the sweep. All show in their first look, at 12 standard errors.

**Cause.** An unconfirmed response is ruled out by a look within an hour of its time of day, on either side. The second look at one pair came 48 minutes after
the first, when the coupling had ended. The rule is old, but the order of rounds decides how often it applies: with seeds 1 to 4, 3c45936b cleared 5 of 24 pairs, and
the current planning clears 10. The rule on raw readings changes none of them.

**Not tried.** Require both sides, as for a confirmed coupling, if both opposite probes showed a response. One side needs the next day, so requiring it after every
credible disturbance would lengthen most sweeps of dirty fleets.

**Test.** `test_coupling_that_ends_soon_after_its_first_look_is_not_cleared` in `tests/detection/test_recurrence.py`.
