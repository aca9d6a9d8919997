# A push that ended as `guardrail_preexisting` was no suspect of the violation that it caused

**Found by** an independent test of the agent, as a regression of [dating violations by their samples](../agent/delayed_source_blames_wrong_sender.md). The next round repeated the harmful push at full amplitude.

**Cause.** A delayed sample or report of an earlier violation ends a push that is in force with that reason, and `compute_push_end` took the reason to mean that nothing was pushed.

**Fix.** Such a lease counts as a push from its planned start until its release, whether the agent or a node chose the reason. The earlier violation still does not reduce it, since it precedes that start.

**Cost.** A lease that was released after its planned start without a pulse is a suspect of a violation that starts just then.

**Test.** `test_push_that_an_older_violation_has_ended_is_a_suspect_of_later_ones` in `tests/coordinator/test_late_reports.py`.
