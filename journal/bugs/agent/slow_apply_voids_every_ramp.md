# With a slew limit, a slow `apply` voided every push

**Found by** an independent test of the agent on real processes. At 0.15 trials per write, 7 of 7 experiments were void as `late_push`.

**Cause.** Steps were timed from the end of the previous write, so each write's duration was lost.

**Fix.** They are timed from its start. The first step allows for the duration of recent calls, and with slow calls the last is timed so that no remainder costs another write. Doing that for a fast actuator too left one pair of `test_ramped_pushes.py` undecided, whose own effect is 1,300 noise units.

A seeded property test draws slew and dwell limits, steps, rounding, read-back offsets, slow calls, hold parameters, a controller, a fence, a watchdog and dated readings, with one of 11 events at any moment. It found four more defects, all fixed: a step that missed the grid by a rounding error; a fence that jumped while a replacement waited for its dwell time; a hold near its cap that was ended during the last ramp back; and [an offset in the amplitude](restore_drifts_with_readback_offset.md).

**Cost.** A slow actuator gets fewer and larger steps: up to 0.4 trials' change with writes of up to 0.3 trials, and up to 0.7 with slower ones. Writes of 0.49 trials cannot keep the first bound,
since a ramp of 61 s and its half trial of tolerance have room for nine of them, which cover 54 s. Spreading the remainder over all steps cut the largest step of an edge from 10.3 to 7.9 s,
but its gaps let the watchdog join a restore near the cap, so it was not kept. The first bound also lapses if a write and its read-back exceed 0.45 trials, since the extra write made pushes late (slow_calls_void_last_step).

**Tests.** `tests/agent/test_ramps.py::test_slow_writes_complete_a_ramp_in_time` and `tests/agent/test_option_combinations.py`.
