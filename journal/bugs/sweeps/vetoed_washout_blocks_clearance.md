# An owner's periodic veto delayed the clearance of uncoupled pairs

**Found by** an independent test of [washouts](../../washouts.md). With a veto for 2 trials of every 70, none of 8 pairs was decided after 1,500 trials; 7e6012e took 350.

**Cause.** A hold that ended before its pulse did not count as a missed washout, so the same washout was requested for ever. And a veto that interrupted
a long hold counted like a refusal, so the second one began a backoff that grew fourfold.

**Fix.** The first veto halves the washout, and each later one counts as half of a miss. Every 8 trials of the vetoed holds add a retry without backoff, up to 16,
and a completed experiment restarts the count. An owner who refuses holds, or ends them at once, gets the same backoff as before. The verdict
[states the shorter release](../detection/short_washout_clears_late_release.md) that it rules out.

In whole simulations of two loops with a rest of 5 trials, vetoes every 50, 70 and 100 trials ended the sweep after 221 to 271 trials, and 1.5 to 1.7 held loop-hours.
With vetoes every 30 trials, it took 369 and 1,011.

**Cost.** A loop whose vetoes end every hold is tried up to 16 more times.

**What failed.**
- Counting a veto once and a cancellation as a fault, without the added retries, left 5 of 8 pairs open.
- A channel that its own loop does not move needs holds of about 77 trials for its lag bound, without any washout. Vetoes every 70 trials still leave such pairs waiting for a day.
  A cap that is learned from the vetoes did not help enough. At half of their interval, pairs ran 92 to 190 rounds and most ended undecided. At 80%, two of four
  sweeps were 6 to 11 times faster, and two took 91 and 113 rounds and three times the held hours. It was not kept. `max_lag_seconds` shortens those holds.

**Tests.** `test_periodic_veto_delays_no_clearance_by_a_backoff` in `tests/coordinator/test_sweep_vetoes.py`, and
`test_veto_that_interrupts_a_hold_is_retried_without_backoff` in `tests/planning/test_sweep_rules.py`.
