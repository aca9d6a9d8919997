# An agent's own `max_hold_seconds` voided every hold

**Found by** an independent test of the connectors on real processes. With a cap of 20 trials, each hold ended as `local_limit`, and no pair had a verdict.

**Cause.** The planner, the detector and the diagnosis knew only the fleet's cap.

**Fix.** `Hello` has the agent's cap, and sweeps and diagnoses plan within it. `vantra agent check` warns if the fleet's is higher. Before each round, the leader
stores the cap in the state of each open receiver, and the default lag bound follows it. If a raised cap lengthens that bound, the receiver's unfinished pairs
restart. A diagnosis sizes its sustained pushes for the caps of the sender's and the receiver's agents.

**Not enough.** The planner alone. The default lag bound stayed at 200 s, which holds of 300 s cannot clear, and both pairs of two loops ended undecided after 98 rounds.

**Cost.** A field with a default in `Hello`, the presence, the receiver's state and its demand. The state gets it only once every node is upgraded.

**Tests.** `test_holds_fit_the_cap_of_an_agent` and `test_diagnosis_fits_the_cap_of_an_agent` in `tests/coordinator/test_agent_reports.py`.
