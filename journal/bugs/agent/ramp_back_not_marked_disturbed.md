# Neighbours' trials were not disturbed during a sender's ramp back

**Found by** an independent test of the agent on real processes. 9 of 80 trials counted as clean with the sender at 29% to 80% of its extreme.

**Cause.** A window ended where the last ramp back starts. A cancellation cut it after one trial.

**Fix.** The node adds the sender's ramp to each window, which also helps older agents. After a cancellation, the agent keeps it for the senders' dwell time and ramp.

**Cost.** More disturbed trials. `Assignment` gains a field with a default.

**Tests.** `tests/agent/test_neighbor_windows.py::test_trial_is_disturbed_until_the_sender_is_back_at_neutral`.
