# One state machine for the actuator

## Problem

`Actuator` had 945 lines and 47 attributes, which eleven modules read and four wrote. Five safety bugs had survived several patches each, because a change of one attribute altered cases that nobody had in view.

## Options

| option | result |
| --- | --- |
| A new design with fewer cases | About 700 tests each pin a case that real equipment had shown. None could be dropped. Not built. |
| **One machine with explicit states, over four parts that each own one subject** | `Actuator` keeps 13 attributes and starts every call. `PushState`, `PositionTracker`, `ReadbackModel` and `FailedWrites` have the rest. |

The split was checked by hashing every call of the agent, with its time and values, in each test in virtual time. All 682 that do not depend on the planner were identical before and after.
The state is not smaller, and `Recovery` and `LocalHold` still set the position and its time directly.

## The five bugs

| bug | result |
| --- | --- |
| [restarted_agent_fights_controller](bugs/agent/restarted_agent_fights_controller.md) | Fixed |
| [rejected_step_causes_jump](bugs/agent/rejected_step_causes_jump.md) | Fixed, in `PositionTracker` alone |
| [replacement_waits_a_dwell_time_past_the_cap](bugs/agent/replacement_waits_a_dwell_time_past_the_cap.md) | Fixed, with one more field from the service |
| [hung_source_drops_all_channels](bugs/sidecar/hung_source_drops_all_channels.md) | Fixed in the sidecar; the actuator had no part in it |
| [stale_sample_overrides_unrecorded_write](bugs/agent/stale_sample_overrides_unrecorded_write.md) | Open. The agent's inputs are the same with and without the unrecorded write, and the slew limit allows no value that is right for both. |
