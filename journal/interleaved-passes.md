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

### When the lock is rationed

A deadline of 50 hours gives 150 members as much lock time for each sender as 500 have in a week. It is only a model of that size: 500 members have three times as many suspects and retests for each probe.

| 150 loops on one feed (seed 6122), deadline 50 hours, 622 couplings from `min_effect` | pairs confirmed at hour 24 | at hour 29.5 | couplings found at hour 51 |
| --- | --- | --- | --- |
| Trains, aligned where that is cheaper | 397 | 486 | Stopped early |
| **Passes as well** | 473 | 619 | 615, and 3 false |

### Other resources

Ideal sweeps without alignment, one run each. Passes are rare or absent on all three kinds of resource, so they gain nothing there.

| resources | confirmations by a slot | held loop-hours; sweep hours |
| --- | --- | --- |
| Small: 100 loops on 15 resources (seed 6163) | 10 of 247 | 984; 45, and without passes 836; 29. Confirmations cost 260 and 243. The rest is a long tail of sizing and further effects, whose cause was not traced. |
| Mixed: 100 loops with `--mixed-channels` (seed 6171) | 0 of 190 | 2,077; 88 |
| Slow: 60 loops with `--harsh --single-feed` (seed 6172) | 0 of 42 | Stopped at hour 69 |

### One feed of 150 loops with default settings

Whole simulations of new fleets at 5ed994ea, without a violation. Before aligned trains and passes, one such sweep took 142 hours and 5,469 loop-hours.

| seed | held loop-hours | sweep hours | couplings missed | false detections |
| --- | --- | --- | --- | --- |
| 6151 | 4,266 | 144.5 | 1 of 668 | 0 |
| 6152 | 4,136 | 128.8 | 0 of 517 | 2 |
| 6153 | 4,029 | 134.7 | 0 of 647 | 0 |

**The targets of 4,000 loop-hours and 95 hours are missed.** In an ideal sweep of 125 hours, the feed's lock was busy for 106: retests of the mean 26, confirmations 24, sizing 20, coincidence checks 11,
first looks 10 and the other rules 15. For over half of that time it serves receivers on a sender's other resources, or sizes an effect. Aligned trains save held time, but lock the feed for 6 to 8 hours longer than held trains or passes.
So no choice of confirmation meets both targets, and 300 members do not fit a week at this rate. Neither 300 nor 500 members were run; `benchmarks/crowded_sweep.py` can do that on many cores.

## Level and power

`benchmarks/slot_levels.py` draws passes whose slots reach the plant for only half of the senders, at levels of 0.1 to 0.2 and an effect of 4 noise units. On 15 kinds of signal and three recorded traces,
3,069 slots without an effect had 184 detections and passed on a level of 364 in all. Their levels allowed 608 for that sum. Of 3,074 slots with an effect, 2,969 were detections at once.
The other 11 kinds got no slot. Of the other 12 traces, one did not finish its screening in two minutes, and the rest were not run.

In 14 whole simulations of 20 reactive tuners with strong couplings and no alignment, at a rate of 0.01, 400 slots and 412 trains gave no false detection among 4,550 uncoupled pairs.

## Found on the way

- **Two passes of one round each took the round's share of the balance.** All grants were then reduced, and a slot whose level is below one over its candidates cannot detect anything: 0 of 591 beside strong neighbours, and 303 of 312 after the fix.
  Passes that the balance does not cover now wait.
- **An early exit voided a pass at no cost.** An independent check pointed out that a loop which leaves because of the push voids every slot but the last few, so that only those are tested and the rest are drawn again.
  Only an exit before the own pulse is free now. The price is that one crash can spend the attempts of a whole pass, so passes stop under frequent faults.
