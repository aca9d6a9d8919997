# A violation in a delayed sample was attributed to the pushes at its arrival

**Found by** an independent test of the agent on real processes. With dated samples that arrive 8 trials late, the cause kept its full amplitude.

**Cause.** The agent reported the time of its read, not that of the measurement. It also stopped reading a trial after the last push, before the samples of that push had arrived.

**Fix.** A violation has its sample's time, which a node treats like a delay in transit. The agent reads on for the largest age that it has seen, up to 20 trials.
A sample from before its own push ends that push as `guardrail_preexisting`.

**Cost.** Only a sample that is at most a trial old shows that a limit is also violated without a push.

**Tests.** The last two in `tests/agent/test_delayed_sources.py`.
