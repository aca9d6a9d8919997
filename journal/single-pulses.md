# Checking sizes against single pulses

## Problem

On [composed plants](composed-plants.md) from seed 11000, 60 of 481 sizes were wrong, and 2 harms were hidden. Printing the change in each pulse beside the listed effect showed why.

- Behind backlash, a relay or a tank, the change depends on the state. Two step tests often met the same state, and stated an error of under 1%.
- A gain changed between the pulses, and the model's error was that of the noise.
- A step at varying times had a mean that resembled a ramp, and was listed as a rate.
- A level at its limit showed the harmful probe only in pulses that followed a helpful one. Measuring that probe again then discarded those pulses.

## Options

Each was applied to the saved final evidence of those 300 sweeps. "Within 25%" ignores the stated error, so it shows what a wider error does not improve.

| option | wrong, of 481 | within 25% | errors above 25% |
| --- | --- | --- | --- |
| Before | 60 | 385 | 74 |
| Two errors reach the deviation of one pulse, only where the model describes the response | 50 | 385 | 86 |
| The same for all responses | 34 | 385 | 143 |
| The same, and pulses that agree on another size replace the estimate | 33 | 387 | 142 |
| That, but without a shape only pulses after 400 s at neutral | 37 | 387 | 120 |
| That after 40 s, and step tests of two errors replace a size from the raw readings | 32 | 391 | 129 |

**Most of the gain is in truthful errors, not in better estimates.** The chosen design is the last row with a neutral time of 20 trials, and without the replacement by pulses.
That replacement corrected a saturation from 81 to 47, but it also removed true slow parts: 80 became 37. The expected change of a response with a suspected slow part is therefore the best of several two-part shapes.

Three smaller faults of the step tests showed on the way:

| fault | fix |
| --- | --- |
| A latch's fitted release was longer than the neutral time before its step tests, so none counted, for up to 24 experiments. | A paired response has no release. |
| A probe that only ends the other's response was listed with half of its size. | It is dropped if each step test of the other probe has the full response. |
| A declared level that was emptied during a step test had a rate of the wrong sign or of 20 times the size, in 2 of 32 effects. | Isolated jumps are omitted, which left none. |

## What remains

- A harm at a limit is found only if some pulses happen to follow a helpful one: in 3 of 4 sweeps of the test's tank. No request plans such a pulse.
- An undeclared level with jumps had 1 of 18 rates wrong by sign. Its jumps are kept, since they may be a relay's response.
- A slow part that the model fits to the sender's own trials still gives a wrong size.
