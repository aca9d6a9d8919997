# Aligned trials: a train without idle bystanders

## Problem

Every loop on a channel's resources held for a train, so that none could relay its pushes. The [account](held-time-account.md) charged these bystanders 662 of 3,244 loop-hours at 400 loops,
and 1,780 of 5,430 on one feed of 150. Letting them optimize and checking their logs afterwards is not valid: a clearance bounds one loop, and a train detects the sum of all.

A bystander that fixes its parameters before a cell begins cannot relay that cell's draw. [docs/detection.md](../docs/detection.md#why-the-level-holds) has the argument.

## What the trains looked like

We logged every served train of the 400 loops before building anything. 57% were on channels without a lag, and had about 10 cells of one trial. The rest were on channels with a time constant of
1 to 2 trials. Those had 9 cells of 1 to 5 trials, and took 54% of the bystanders' time. So cells of one trial would serve nearly all fast channels, and the stronger half of the lagged couplings.

## Options

| option | result |
| --- | --- |
| Start every trial exactly at a cell's boundary | Not built. A trial that lasts a little longer than a cell would wait for nearly a whole one, each time. |
| **Forbid writes only from a cell's start to its reading** | A third of the bystanders need no wait, and the others wait once. Waits are 11 loop-hours at 400 loops. |
| A fixed stake, as `1 + stake * tanh(residual)` | Not built. It ignores that a train has a fixed number of pushes, and what exceeds the threshold is lost. |
| **Divide the level by the likelihood ratio, and give what exceeds 1 to the other outcome** | In a model, an effect of 2 at level 0.2 decides in 88% of the trains of 12 cells. 1.3% of the attempts fail. |
| Larger stakes toward a train's end | 88% to 90% in the same model, and 1.5% to 3.7% fail. |
| Cells of two trials for lagged channels | Estimated, not built. They yield 2 to 3 times the information per trial, but bystanders wait for half of the train. That saves about 2% of a sweep, with 40% more lock time for those trains. |
| Readings later in the cell | Estimated, not built. It would gain under 2%, and leave a tuner almost no time for its write. |
| Check alignment in the trial logs | They merge close entries, and have neither a trial's start nor the clock error. The agent reports two numbers for each train instead. |

## Results

Whole simulations with real agents, one run each, scored by `score_run.py` without a violation. Each line compares the same fleet. One run varies by about 8% in held time, and more on small fleets.

| fleet | held loop-hours: all hold | aligned | sweep hours: all hold | aligned |
| --- | --- | --- | --- | --- |
| **400 loops, new seeds 6301 to 6303, at 7ef87ba2** | 2,992; 3,084; 3,023 | **2,807; 2,845; 2,603** | 27.8; 31.4; 30.3 | 29.3; 27.4; 26.3 |
| 400 loops, seed 6111, two runs during development | 3,244 | 2,958; 3,010 | 39.5 | 40.0; 39.7 |
| 100 loops, seeds 6101 and 6102 | 782; 883 | 674; 774 | 27.5; 29.9 | 25.5; 30.2 |
| Crowded: 150 loops on one feed, seed 6121 | 5,430 | 4,357 | 151 | 151 |
| Small: 25 loops, seeds 6211 to 6213 | 238; 169; 221 | 227; 178; 201 | 24; 17; 21 | 25; 20; 23 |
| Small: 10 loops, seeds 6201 to 6203 | 37; 41; 38 | 36; 47; 37 | 8.1; 8.2; 8.6 | 7.6; 13.0; 8.2 |
| Mixed channels: 40 loops, seed 6221 | 501 | 486 | 36 | 38 |
| Slow: 30 loops, every time constant 45 s, seed 6251 | 462 | 486 | 38 | 42 |
| Faults, churn and unavailable loops: 40 loops, seed 6241 | 455 | 467 | 35 | 36 |

The first line has the final code, with and without the agents' offer to align: 9% less held time. The other lines are from earlier versions, and on the next three "all hold" is a0281605.
On the small, mixed, slow and faulty fleets, no difference is separated from chance. The last two align few trains.
An aligned train has about 40% more cells, so sweeps are not clearly shorter. [Interleaved passes](interleaved-passes.md) replace it only on a lock whose time is rationed.

[docs/error-rates.md](../docs/error-rates.md#reactive-relays) has the false detections, the misses and the sizes.

## What went wrong

| version | result | now |
| --- | --- | --- |
| Aligned trains under any rate of faults | Every void spends the attempt, which lowers the later levels and all loans. The faulty fleet cost 526 loop-hours against 425. | Bystanders hold above 5% of voids. |
| An aligned train's readings count toward the size like any others | Relays of 6 noise units made a direct effect of 4 too large by 22%, against 7% with held trains. | A response that follows the previous cell discards the train from the size, and a held train decides: 7%. |
| A train that relays had spoiled counted as a failed confirmation | A strong response then counted as misdescribed. Its long pulses held nobody, and sized it up to 2.5 times too large. | That failure does not count, and everyone holds for such pulses once a relay has shown. |
| The benchmark of whole sweeps classified a train by its start | It counted 8 false verdicts where 7.1 were allowed. Four of those trains had run into the hour in which the coupling is real. | It checks every push. |

## What stands in the way

- At 400 loops, bystanders still take 250 to 370 loop-hours in confirmations. About four fifths of that are weak couplings on lagged channels: under half of their response shows before a bystander could react, so they would need over 64 cells.
- On one feed, over 400 of the remaining 1,000 are a few sizing trains for which everyone holds. Alignment cannot serve those, because they measure a slow response, which a relay imitates.
- The duration is set by the [busiest lock](lock-queues.md), most of whose time is retests and sizing.
