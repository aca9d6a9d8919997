# Unrelated spikes shrink a complete range to almost nothing

**Found by** an independent test of verdicts and limits. A sender harms its receiver only above 0.4, and 2% of the readings have an unrelated spike of 200 to 900 noise units.

**How often.** In 20 diagnoses of `tests/diagnosis/response_model.py` (seeds 0, 100, ..., 1900), one complete range was 0 to 0, another was -0.35 to 0.4, and 18 were incomplete. The right range is -1 to 0.4.
On real processes it is rare too: one further run gave three incomplete ranges of the right width.

**Cause.** `regression.py` fits by least squares, with one noise level for all short pulses. A spike among them raises that level, to 70 units in the collapsed run,
whose points had a median error of 189. No level is then known to be safe, and the refinements end at their budget, after 117 pulses. A range of 0 to 0 has no corner to sustain, so no check fails.
The rule that a tolerance below a quarter of the noise is `inconclusive` uses the sweep's noise unit, which omits spikes.

**Attempts.** Both were also run on a real harm made of spikes: 2% more of them above 0.1, which adds 11 units to the mean, or 5.5 tolerances.

1. Drop each reading that is over 20 units from the median of its push, if there is one at neutral too and a binomial test at 5% finds no more of them under pushes.
   All 20 results were complete and ended at 0.4, although two still lost most of the low side. But with the real harm, 19 of 20 complete limits included it, against 1 of 20 without the change.
   A diagnosis has too few spikes to compare two rates.
2. Apply the quarter rule to the noise level of the fit. The collapsed result keeps its range and becomes `inconclusive`, with or without the real harm.
   But `should_replace` then keeps an earlier complete range of -1 to 0.4 over that harm, and `--incremental` repeats the diagnosis, which may miss it.

Both can widen a limit over a real harm, so neither was kept. The collapse costs range, but does no harm.

**The unsafe twin.** Short pulses often see none of a sender's own rare spikes. A spike in a sustained check raises its error along with its estimate, so the check can pass.
With the real harm alone, 12 of 20 limits were complete at 0.4, and the other 8 incomplete. The model's verdict has only the effect on the mean; one with a spread was not tried.

**Fix.** Spikes leave the fit, as in the first attempt, but their rate is then a quantity of its own, with a posterior over the levels and with further holds until it is bounded
([design and results](../../raw-limit-check.md)). At this size, one tolerance is 0.36% of the readings, so with unrelated spikes the result is mostly `inconclusive`, with the right range.

**Tests.** `tests/diagnosis/test_raw_check.py`.
