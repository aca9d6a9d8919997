# No retest started after a long veto had ended

**Found by** an independent test of sweeps on real processes. The loop's pairs stayed undecided as `owner_veto`.

**Cause.** No absence was recorded for a veto, and the agent did not report its end.

**Fix.** After a veto, the agent calls `can_participate` every 20 trials, keeps the state in its marker, and reports each change. A sweep records an absence for a loop whose last hold was vetoed, and the veto's end is its return. A veto that keeps returning must stay lifted for longer each time. Retrying on a timer instead would hold the neighbours again and again for a loop that never takes part, so `abort_experiment` and older agents start no retest.

**Cost.** A field with a default in `Availability`, the presence and the marker.

**Tests.** `tests/coordinator/test_agent_reports.py::test_retest_starts_when_a_long_veto_ends`.
