# With a dwell time, a slow `apply` voided pushes

**Found by** the property test of the agent's options, with the real service. With a dwell time of 4 trials and writes of 0.27 trials, 68 experiments of one sweep were void as `late_push`.

**Cause.** The dwell time starts when a write has returned, but the plan put the next edge one dwell time after the previous edge's start. The delays added up along a train.

**Fix.** The planner adds one trial to each phase of such a sender. Counting from the write's start instead would shorten the dwell time on the equipment whenever the latency varies.

**Cost.** One trial per edge for senders whose phases a dwell time bounds. It also helps older agents.

**Tests.** `tests/coordinator/test_slow_writes.py`.
