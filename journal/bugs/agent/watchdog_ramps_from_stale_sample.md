# The watchdog ramped from a sample that predated the agent's last steps

**Found by** an independent test of the agent: after a kill during a ramp back, its first write went from 0.29 to 0.59, and a later one jumped to neutral.

**Cause.** A process that had written nothing took a sample of any age for the position. When the dead agent's pending write expired, it dropped its own position, and no sample was recent enough to replace it.

**Fix.** A watchdog or a restarted agent ramps only from a sample taken after it took over, and waits up to 20 trials for one. With a slow read-back, a ramp in progress keeps its position when a pending write expires.

**Rejected.** Ramping at once from a sample at the extreme: the marker does not show whether an aborted push had begun to fall.

**Cost.** The wait could miss the cap. [A journal of writes](scraped_ramp_exceeds_cap.md) replaced it, except where that has no record.

**Test.** `test_ramp_of_a_dead_agent_continues_from_a_later_sample` in `tests/agent/test_scraped_readback.py`.
