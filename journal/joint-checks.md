# Joint checks that bound their harm

## Problem

The limits of two parameters that harm together once left 1.27 tolerances, where 1.25 are allowed. That looked like a narrow miss, but the tests had only strong interactions, which fail the first check.
We scanned the size of the interaction instead. With `4a + 2.2ab`, over a third of the limits were unsafe, by up to 1.55 tolerances.

A check passed unless it was 2.5 standard errors above the tolerance. Two pulses have an error of 0.4 tolerances, so "not failed" meant "below 2 tolerances".

## Design

- **A check is repeated until it fails or is bounded**, which is 1.3 errors below 1.25 tolerances. The bound uses the larger of the estimate and the sum of the single curves. Without that, two of eight limits passed on two low pulses, with 1.5 and 1.6 tolerances.
  After 48 pulses, the ordinary test for a failure rejects everything beyond the margin, so the last repetition needs no rule of its own.
- **A failure first questions the single limits.** On one generated fleet, a scan had taken a line for a dead zone, and its limit allowed 2 tolerances. The corners failed rightly, but a harmless parameter lost over half of its range.
  Each harmful side now gets six pulses at its limit before its corner shrinks.
- **A small excess is taken from the sides that harm alone.** That offsets it whichever sides interact. More precise checks also fail on a single limit that is slightly too wide, and scaling the whole corner for that was expensive.

| limits above 1.25 tolerances, and the largest harm | before | after |
| --- | --- | --- |
| `4a + 2.2ab` | At least 8 of 24; 1.55 | 1 of 16; 1.27 |
| `4a + 3ab` | 5 of 24; 1.54 | 0 of 16; 1.01 |
| `2.9ab` | 2 of 24; 1.45 | 0 of 24; 1.05, with only the first change and 24 pulses |

These use `tests/diagnosis/response_model.py`, with seeds from 50000, on which the design was also developed. There, a diagnosis of two parameters takes about 10% longer.

| 30 generated loops, one run each | kept range, before and after | held loop-hours |
| --- | --- | --- |
| Seed 4201, only the first change | 0.89, 0.88 | 170, 166 |
| Seed 1, which showed the second and third problems | 0.71, 0.89 | 127, 131 |

## What failed

| attempt | result |
| --- | --- |
| After 24 pulses, fail at 1.3 errors above the tolerance | It narrowed a harmless parameter in two seeded tests without an interaction. |
| After 24 pulses, fail above the margin | One of eight limits kept 1.4 tolerances. |
