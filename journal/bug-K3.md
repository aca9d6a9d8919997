# With a slow `fsync`, tuners resumed late after an emergency stop

Status: open

**Found by** the history checker, in a [stress test](stop-latency.md#two-late-stops): 4 of 14,400 loops were late.

**Cause.** One cause is reproduced. Each step of a ramp back waited until the marker was current, and the stop itself and
each new deadline change the marker. So the ramp ran at the disk's pace. Once it missed the push's deadline, the agent also
waited `max_apply_seconds` for a watchdog's last step, as the slew-limited loop of that test seems to have done.

**Fix.** A ramp back does not wait if the saved marker already has its token and a pending write. The property test
checks the time until the first trial after a stop, with saves of up to a sixth of a trial.

**Still open.** The other three loops shared their cores, and were up to 15 ms late; no agent can keep a deadline without a CPU.
An agent that has missed the push's deadline for such a reason still keeps its tuner waiting for `max_apply_seconds`, because a
watchdog's late step would put part of the push back into a trial. The stress test was not repeated.

**Tests.** `test_slow_disk_does_not_delay_the_ramp_back_after_a_stop` and, expected to fail,
`test_agent_that_has_missed_its_deadline_resumes_in_time_after_a_stop`, in `tests/agent/test_ramps.py`.
