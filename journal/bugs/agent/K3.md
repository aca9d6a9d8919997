# With a slow `fsync`, tuners resumed late after an emergency stop

**Found by** the history checker, in a [stress test](../../stop-latency.md#two-late-stops): 4 of 14,400 loops were late.

**Cause.** Each step of a ramp back waited until the marker was current, and the stop itself and
each new deadline change the marker. So the ramp ran at the disk's pace. Once it missed the push's deadline, the agent also
waited `max_apply_seconds` for a watchdog's last step, as the slew-limited loop of that test seems to have done.

**Fix.** A ramp back does not wait if the saved marker already has its token and a pending write. After a stop, the tuner does not wait for a watchdog's
last step either. Its trials are disturbed until that step can no longer land, the agent writes the tuner's values again, and the proof of neutral waits as before.

**Limits.** The other three loops shared their cores, and were up to 15 ms late; no agent can keep a deadline without a CPU. The stress test was not repeated.

**Cost.** A watchdog's late step can be in force for up to a trial while the tuner runs.

**Tests.** `test_slow_disk_does_not_delay_the_ramp_back_after_a_stop` and
`test_agent_that_has_missed_its_deadline_resumes_in_time_after_a_stop` in `tests/agent/test_ramps.py`.
