# The noise unit of a channel with frequent spikes

## Problem

Channels with recorded, bursty noise produced one false suspect after another, and kept sweeps open. Their noise unit had collapsed, in one case from 0.94 to 0.009.
The unit left out all abrupt changes as soon as any sender seemed to have an irregular response. It then described only the calm readings, so every spike
passed for a response, which kept the unit low. A false spread could also get a release longer than any washout, which no reading could refute.

## Design

Abrupt changes count as noise if they are about as frequent in the readings that no irregular sender reaches (`model/irregular_changes.py`).
That needs 8 such changes; we also tried 6, 10, 12 and 16 on the existing tests. A spread gets no shape that would outlast every washout.

## Results

Ideal sweeps, one run each. The fleets of 14 loops have recorded noise on every first channel.

| fleet | before | after |
| --- | --- | --- |
| 14 loops, first | 292 loop-hours, 53 pairs open at hour 40 | 167 loop-hours, ended at hour 30 |
| 14 loops, second | 228 loop-hours, 13 pairs open at hour 41 | 166 loop-hours, ended at hour 32 |
| `generate_scenario.py --loops 30 --harsh --seed 6231` | 444 pairs open at hour 63 | 2 open at hour 78, and **1 at hour 168** |

With the true unit supplied, the first fleet takes 68 loop-hours and 14 hours. So estimating it still costs more than half.

## What remains

Seed 6231 still does not end within a week. One receiver has a recorded load with periods of 30, 45 and 90 s, whose spikes coincide with the pulses of many senders.
Its unit rises from 0.11 to 0.28 over 100 hours. Meanwhile nine uncoupled senders are suspects at once, mostly of a spread below `min_effect`, and their trains take up to 353 cells.
The hours after hour 78 cost 2,200 of the sweep's 3,338 loop-hours. A random offset of each hold did not help. Another such fleet (seed 34051) ended in 65 hours, with 730 loop-hours.
