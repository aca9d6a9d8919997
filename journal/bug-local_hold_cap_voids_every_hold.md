# An agent's own `max_hold_seconds` voided every hold

Status: open

**Found by** an independent test of the connectors on real processes. With a cap of 20 trials, each hold ended as `local_limit`, and no pair had a verdict.

**Cause.** The planner knew only the fleet's cap.

**Fix.** `Hello` has the agent's cap, and sweeps plan within it. `vantra agent check` warns if the fleet's is higher.

**Still open.** The detector derives its default lag bound from the fleet's cap: 200 s, where a fleet cap of 300 s gives 120 s. Holds of 300 s then cannot clear the loop's channel, and in a fleet of two loops both pairs ended undecided after 98 rounds without a void. An own cap of 450 s, or a declared `max_lag_seconds` of 30, gave both verdicts. The cap would have to be stored in the receiver's evidence. A diagnosis does not use the agent's cap either, since it would wait for room for its sustained push.

**Cost.** A field with a default in `Hello` and in the presence.

**Tests.** `tests/coordinator/test_agent_reports.py::test_holds_fit_the_cap_of_an_agent`, whose last case is expected to fail.
