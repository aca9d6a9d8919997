# An unheld loop's guardrail was not read during a round's last ramp back

**Found by** an independent test of the agent on real processes. There was no reading for over 5 trials.

**Cause.** Monitoring follows the windows, which [ended too early](ramp_back_not_marked_disturbed.md).

**Fix.** The windows include the ramp back.

**Cost.** A few more reads.

**Tests.** `tests/agent/test_neighbor_windows.py::test_guardrail_is_read_until_the_sender_is_back_at_neutral`.
