# Most experiments were void on a channel whose samples arrive several trials late

**Found by** an independent test of the agent on real processes. With a delay of 4 trials, 7 of 10 were void as `missing_phase`, and a verdict took about five times the rounds.

**Cause.** The agent submitted its observation at the end of the hold, before the samples of the closing phase had arrived.

**Fix.** If a channel's samples are always over a trial old, the agent releases the tuner, reads on for that delay, and adds the samples that were measured in the hold.
An analysis that requires a connected neighbour's hold waits as long for its report.

**Rejected.** Longer holds: they cost the tuner's time, and the planner does not know the delay.

**Limit.** The wait is at most a quarter of the rest less one trial, and from 3 to 19 trials, so that the round's reports are analysed in time.

**Tests.** The first three in `tests/agent/test_delayed_sources.py`, and `test_analysis_waits_longer_for_the_hold_of_a_connected_neighbor` in `tests/coordinator/test_observations.py`.
