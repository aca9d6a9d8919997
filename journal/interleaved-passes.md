# Interleaved passes with sham slots

## Problem

All members of a resource hold for a train, and each suspected probe has a train of its own. On one feed of 150 loops that was a third of the held time,
and 17 hours of the feed's lock. Half of a train's cells are idle, and even a huge effect needs 6 to 8 cells, or it has too few schedules to be ranked against.

## Options

| option | result |
| --- | --- |
| Randomize the first looks, and multiply e-values over passes until they decide | Not built. A standalone model gained 42% at 150 members, but against trains at a level of 0.02. See below. |
| **One slot for each suspected probe, ranked against shared shams at a lent level** | 9% less held time at 150 members if bystanders cannot align, and no gain at 70. |
| The same in place of every aligned train whose predicted cost is higher, with a price on lock time | 9% more held time at 150 members. The 5 hours of lock time that it saved did not shorten the sweep. |
| Slots wide enough for the weakest suspect of each probe | Most probes have a suspect below `min_effect`. Its slot needs 6 to 13 cells, and so does each sham, so hardly any pass was shorter than its trains. |

### Why the first looks are not evidence

Readings that select a suspect are charged for every test that they screen. A pair has about 12 tests and signs, so each has a level of 0.00008. A pass of 450 probes with 36 shams
multiplies that by at most 37, to 0.003, and a decision needs three such passes. A suspect that is tested on fresh readings alone borrows a level of up to 0.2 from the
[shared pool](false-alarm-pool.md), and one slot against five shams decides. So the first looks would add nothing that a loan does not, and their shams would cost 8% of 1,500 loop-hours.

The price is that a pass risks all of its loans at once. A feed of 70 loops has a balance of 3, which allows about 15 attempts at a useful level. That is why small resources keep their trains.

## Results

Ideal sweeps, one run each. The variants of a fleet continue from the same state, which is that before its first confirmations.

| fleet | confirmation | held loop-hours | of those, confirmations | their hours of the lock | sweep hours |
| --- | --- | --- | --- | --- | --- |
| 150 loops on one feed (seed 6121), 150 rounds | Trains, all bystanders hold | 4,979 | 1,677 | 17.1 | 110 |
| | **Passes and such trains** | 4,546 | 1,305 | 14.7 | 109 |
| | **Aligned trains** | 3,809 | 515 | 22.6 | 111 |
| | Passes and aligned trains, by a price on lock time | 4,145 | 1,032 | 17.8 | 111 |
| 70 loops on one feed (seed 6101), 58 rounds | Trains, all bystanders hold | 1,080 | 290 | 7.0 | 44 |
| | Passes and such trains | 1,077 | 291 | | 44 |

At 150 members, 498 of 550 slots confirmed their pair at once, 49 passed their level on, and 3 failed. Short pulses leave a slow part less excluded, so the sweep had 38 sizing trains instead of 22.
