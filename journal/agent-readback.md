# Reading the parameters back

[The values in force](remaining-promise-holes.md#the-values-in-force-p5) supersede the guessing of an actuator's resolution.

**Problem.** At `f012e28` the agent read back once after each write and accepted 2% of the range. Three set-ups broke it. A controller that reset the parameter 0.1 s later gave "uncoupled" for a real effect. With a range of 4,096 to 6,291,456, the low extreme passed for neutral. An actuator with a step of 0.5 never confirmed 19.3, so every hold was void.

## When to read

Another writer's value stays until the agent's next write, so one read just before each edge sees nearly every change. A read once a trial dates the change, which saves the observation up to it. That read shares the wake-up of the channel read and skips the control machines. A write that is reverted between two reads stays invisible; the hooks that pause a controller are the remedy for that.

A held trial costs 22.7 µs with the read and 19.6 without (`python -m benchmarks.agent_cost`). A simulated sweep of 100 loops, with the detector of `f012e28` and the two agents side by side, took 31.3, 29.9 and 29.2 CPU-seconds against 30.1, 28.4 and 27.6. Of those 5%, about 2 are the longer holds of a different random run.

## What confirms a write

No single tolerance works: rounding needs a wider one and proof a narrower one. The rules are now separate.

| question | rule |
| --- | --- |
| Is it noise? | 2% of the range, at most an eighth of the span on that side of neutral. |
| Did the push start or end? | The reading is strictly nearer to the target than to the level being left, at the actual amplitude. The marker carries those levels for the watchdog. |
| Is it rounding? | A second write reproduces the reading, and it is within a third of the span of a declared level, or between the declared levels around any other target. |

Rounding is learned on entry to a hold and on a rise, never on the way back, where a stuck actuator looks the same.

Rejected on paper, without a measurement:

- Estimating the step as the smallest gap between readings. It fails for powers of two, and one off-grid initial value spoils it.
- Writing the rounded reading in place of the target. Truncation is not idempotent: `int(0.3 / 0.1)` is 2.
- Taking whole `low`, `neutral` and `high` for an integer. The docs' own 16, 18 and 22 °C are not.
- Passing every whole number as `int`. Typed protocols such as OPC UA reject an integer for a float node.
- Enlarging a reduced push to one step. That repeats the push that violated the guardrail.

By itself, that rule took a clamp at two thirds of an extreme for rounding. So a shortfall of more than an eighth now needs a step that exceeds it
and fits every other reading of the hold, the pre-hold one included. Of clamps at 60%, 68%, 75% and 85% of a push, one was refused before and all four are now.
The price: a clamp still passes if those readings happen to fit such a step, and an actuator with uneven steps needs extremes within an eighth of one.

## The watchdog's last write

A watchdog decides from the marker, so its write can be in flight when a stopped agent resumes. A shared lock would let a hung watchdog block the tuner (P7). Instead, an agent that finds its saved marker overdue starts no trial until it has replaced it, and marks trials as disturbed for one call timeout plus `max_apply_seconds`. That needs nothing from the watchdog, so it also holds beside one of `f012e28`.
