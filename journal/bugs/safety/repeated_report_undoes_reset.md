# A repeated report of an old violation undid an amplitude reset

**Found by** an independent test of the guardrail fixes on real processes: after a reset and a node's restart, the sender was halved again.

**Cause.** An agent repeats its violations to each new session. Only the amplitude's record made that idempotent, and a reset, new
push values and a restoration all remove the violation from it.

**Fix.** `violation-onset/SENDER` keeps the reporter and start of the sender's last 64 violations, written in the transaction that
reduces it. A report within one trial of a known start changes nothing. It costs one small key for each sender that was ever reduced.
A report that the network delays by more than a trial still counts as new, which only lowers an amplitude.

**Rejected.** Saving the time of the reset: it covers neither new push values nor a restoration, and a service time that steps back
would hide real violations.

**Test.** `test_repeated_report_does_not_undo_the_end_of_a_reduction` in `tests/coordinator/test_violation_attribution.py`.
