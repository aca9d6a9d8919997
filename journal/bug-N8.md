# A brief outside violation leaves an innocent sender at half amplitude

Status: open

**Found by** a review of [amplitude recovery](amplitude-recovery.md).

**Cause.** One brief violation during a push looks the same whether or not the push caused it.

**State.** The next full sweep lifts the reduction if the sender is uncoupled from the reporting loop. If another sender explains
the violation, the same sweep does. A coupled sender stays at half amplitude until `vantra amplitude reset`, and its verdicts say
so.

**Tried.** The measurement within the same sweep was built for violations with several suspects. Extending it to a single suspect
was rejected: an effect at half amplitude does not bound that of a threshold at full amplitude, so only a repeated full push can
decide, and that repeats a real violation.

**Test.** The expected failure in `tests/coordinator/test_violation_attribution.py`.
