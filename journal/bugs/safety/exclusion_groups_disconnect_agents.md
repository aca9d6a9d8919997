# Large exclusion groups kept every agent from connecting

**Found by** an independent test of the connectors on real processes. With 34,000 long resource ids in groups, no agent got a session.

**Cause.** Each `Welcome` had all settings, and exceeded the agent's limit of 4 MiB per frame.

**Fix.** A node omits the groups, which no agent uses. That also helps older agents, and shrinks their markers.

**Cost.** None.

**Tests.** `tests/coordinator/test_agent_reports.py::test_configuration_of_an_agent_does_not_grow_with_the_exclusion_groups`.
