# Where the time of a sweep goes

**A sweep of 400 loops took 42.9 plant hours, 3.6 times its limit of 11.9.** With computing at no cost it takes 37.3, so the nodes are not what it waits for.
It waits for the plant: the busiest resource serves one sender at a time, and the last 10% of the pairs take more than half of the hours.

## The table

One run of 64285497 on real processes, on **one machine, 6 cores** (AMD EPYC, virtual; other cores and the disk had other load). No cluster of machines was available.
Three nodes of 2 cores each had a network namespace and an etcd member on disk. The plant, 400 agents over TLS, 6 readers and the monitors shared those cores. There was no fault.
The fleet is `generate_scenario.py --seed 9371`: 400 loops, 60 resources and 24,368 pairs. The plant ran at speed 100, so a real second of computing costs 100 s of plant time.
The last column is the same fleet in virtual time, where computing takes no time. Everything is measured, except the rows marked as estimates.

| | real processes, speed 100 | virtual time |
| --- | --- | --- |
| **Duration**, from the first hold to the last verdict | **42.9 plant hours** (26 real minutes), 55 rounds | **37.3**, 54 rounds |
| Map: pairs decided; couplings found; false detections; violations | all; 586 of 586; 0 of 23,541; none | the same |
| **Limit** in plant time (an estimate, [below](#how-the-limit-is-counted)); duration over it | **11.9 hours; 3.6 times** | 11.9; 3.1 times |
| Limit in CPU time: all CPU of the nodes, over their 6 cores | 4,000 core-seconds, or 0.19 hours | |
| Held loop-hours, against an estimated 1,139 | 4,064 | 3,965 |
| **Phases**: plant hours at which 50%; 90%; the last had finished | | |
| First push of each probe | 3.7; 7.2; 11.5 | 2.5; 4.7; 7.1 |
| Uncoupled pairs cleared | 7.4; 15.8; 42.9 | 4.9; 10.1; 37.3 |
| Coupled pairs confirmed | 20.4; 30.6; 41.1 | 15.2; 23.1; 35.1 |
| Their effects sized | 21.1; 30.8; 41.8 | 15.8; 24.7; 35.5 |
| All pairs (the work) | 7.4; **17.4; 42.9** | 5.0; **11.6; 37.3** |
| Resources (the workers) | 32.1; **40.5; 42.9** | 26.2; **32.7; 37.3** |
| Loops | 29.9; 36.5; 42.9 | 22.6; 33.0; 37.3 |
| **Phases of one round**: real seconds, as medians over the 18 rounds until 90% of the pairs | | |
| The agents have the plan, after the first has: 50%; 90%; last | 0.04; 0.08; 0.10 | |
| The holds end, after the round's start: 50%; 90%; last | 13.1; 16.5; 17.3 | |
| The observations are analysed and saved, after the round's end: 50%; 90%; last | 5.2; 13.7; 16.4 | |
| The same for the agents of each of the three nodes | 11.6; 16.2; 16.2 | |
| Planning the next round; from its delivery to its start | 0.7; 1.2 | |
| **Single requests** at the client, over the whole sweep: p50; p99 | | |
| Lease grant with its retries (5,042); renewal (11,323); release (4,935) | 14; 134 ms. 11; 97 ms. 14; 139 ms | |
| Read of one loop's couplings (77,897) | 14; 105 ms | |
| Observation until its analysis is saved (14,544) | 2.5; 21 s | |
| The save alone, in the node (upper bounds of histogram buckets) | 50; 500 ms | |
| **A node's time** until 90% of the pairs (629 s; range of the three nodes) | | |
| Computing: some thread is runnable; of that, between rounds | 80% to 83%; 50% | |
| On disk, with no runnable thread | 0.2% to 0.7% | |
| Waiting for the holds of a round; waiting between rounds | 15% to 17%; 2% to 3% | |
| Its 2 cores: user time; kernel time, which includes all sending | 40% to 42%; 10% to 11% | |
| Sent to other hosts; etcd's log in `fsync`, beside other work; threads in a run queue, on average | 0.3 to 0.5 MB/s; 14% to 16%; 1.1 | |
| **A resource's time** until 90% of the resources | | |
| A member pushes | **16%** | **20%** |
| Neutral in a round that uses it: references, settling, washouts, and senders that wait for other locks | 30% | 46% |
| Left out of a round, although it has open pairs | 3% | 5% |
| Between rounds: waiting for the loops' rest; after that, for the analyses | 17%; 12% | 9%; 0% |
| Finished | 22% | 21% |
| **A loop's time** until then: pushing; held for a push; held without one | 1%; 18%; 6% | 1%; 22%; 7% |
| Resting; optimizing with open pairs; finished | 19%; 32%; 24% | 22%; 23%; 25% |
| **The last 1% of the pairs**, against all (medians) | | |
| More work: coupled; rounds in which the sender pushed; members of the resource | 41% against 3%; 9 against 3; 31 against 27 | 36%; 9; 41 |
| Waiting for others: the sender's longest interval without a push | 10.2 hours against 3.5 | 8.7 against 2.2 |
| No fault; voided experiments of the whole sweep | 62 of 4,935 | |

A node's states are sampled ten times a second. Sending is not separated from the other system calls, so 11% is its upper bound.

## Why the last ones were last

- **Resources: more work.** `spine-4` has the most members, 48, and was last in both runs. Its leases took 21.0 hours: 3.3 for first looks, 8.6 for retests and 9.1 for trains.
- **Pairs: more work, and waiting for others.** The last pair of both runs had the sender `cooling-204`, which needs the locks of the two busiest resources at once.
  Work on a pair is serial, with a round for each step: a look, retests, trains, and retests again if a train fails. A train also waits until it can share its hold with others.
  From hour 20 on, under 7% of the pairs were open, yet until hour 27 each round held over 300 loops, because all members of a resource hold for a train.
- **Nodes: none was slow.** Their workers used 368 to 393 core-seconds. The agents of the node with 117 of them had their results earlier than those of the nodes with 140 and 143.
- **Speed 100 adds about 5.6 hours**, which is the difference of two single runs. The first rounds were followed by 18 s of analyses and planning, and a rest lasts 9 real seconds. In real time it lasts 900.
  The voids have the same cause. The gap between two leases is 150 real milliseconds, and a fleet of this size runs the detector in the worker, where it filled about 40% of the stack samples.
  All 27 experiments that asked for a lease in vain did so with observations pending: 126 in the median, against 3 for the others.

## How the limit is counted

One sender pushes on a resource at a time, and a push locks all of its sender's resources. So a sweep lasts at least as long as the busiest lock, and as the most-held loop with its rests.
All held hours must also fit under the held fraction, which is 1 here.

| floor | count | hours |
| --- | --- | --- |
| The protocol alone | `spine-4` has 148 probes. Each needs a trial of 15 s pushed and one at neutral. | 1.2 |
| The evidence, under the held fraction | 1,139 loop-hours, with all 400 loops held at once | 2.8 |
| The evidence, on the most-held loop | 6.8 hours held, in holds of 30 minutes with rests of 15 | 10.1 |
| **The evidence, on the busiest lock** | Each member's pulses and gaps until its slowest receiver can decide, and one train | **11.9** |

The evidence is that of `benchmarks/fair_bound.py`: a perfect scheduler that knows each channel's noise and lag, at the configured error rates. It is a model, and no strict bound.
It has no washouts, sizing trains or failed trains, and it lets the lock work through the rests. If all members rested together, the lock would need 17.9 hours.

## At the limits

All of these ran 64285497 in **virtual time**, on one machine with 9 cores, once each. Every pair got a verdict, with no false detection and no violation.
The fleets of 400 and 4,000 loops are from `generate_scenario.py`, and the others from `vantra scenario generate`. That of 2,000 has `--faults` without those of the agents. Hours are plant time.

| fleet; seed | pairs | limit | hours; over the limit | 50%; 90%; 99% of the pairs | held loop-hours | recall | what set the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 loops; 9371 | 24,368 | 11.9 | 37.3; 3.1 | 5; 12; 23 | 3,965 | 1 | Its largest resource, of 48 members |
| 2,000 loops, with 69 faults of nodes; 9379 | 117,630 | 13.5 | 49.9; 3.7 | 5; 12; 25 | 19,167 | 0.999 | Its largest resource has 55 members. No experiment was voided. |
| **4,000 loops**; 9373 | 240,956 | 17.4 | 53.6; 3.1 | 5; 12; 26 | 39,527 | 0.999 | Its largest resource, of 67 members. 90% of the resources had finished at hour 36. |
| 100 loops; 9378 | 4,892 | 6.9 | 23.6; 3.4 | 4; 11; 17 | 832 | 1 | The baseline for the rows of 100 loops. |
| 100 loops, `--harsh --faults`; 9376 | 4,980 | 21.7 | 106.6; 4.9 | 32; 51; 83 | 3,650 | 1 | Slow channels, and 794 faults that voided 806 experiments |
| 100 loops, `--mixed-channels`; 9375 | 5,182 | 15.2 | 91.8; 6.0 | 48; 70; 85 | 2,045 | 1 | No tail: the median pair's sender pushed in 11 rounds, against 3. |
| 150 loops, `--crowded-resource 150`; 9374 | 22,350 | 36.5 | **158.1**; 4.3 | 15; 69; 106 | 8,816 | 1 | The last coupling was confirmed at hour 125. Then nearly every round held all 150 loops for one train. |
| 100 loops, `--max-held-fraction 0.2`; 9377 | 4,972 | 13.5 | **144.9; 10.7** | 71; 112; 136 | 1,773 | 1 | Its holds alone need 89 hours at 20 loops. [Rounds were also cancelled without a fault](bugs/sweeps/planned_hold_end_cancels_round.md). |

- **More loops cost nothing in plant time; larger resources do.** Ten times the loops left the median and the 90% where they were. One resource of 150 members nearly uses up the week.
- **The simulator sets the largest fleet here.** 4,000 loops took 53 real minutes and 146 CPU-minutes. At 8,000 loops, a round took about 300 s on 3 cores, so that run was stopped in its second round.
  No larger fleet than 400 ran on real processes for this entry; [docs/scale.md](../docs/scale.md) has those.

## What stands in the way of twice the limit

Twice the limit is 23.8 hours. **Neither faster nodes nor a better order of the same holds reaches it.**

| obstacle | measurement |
| --- | --- |
| Computing is not one. | Without its cost, the sweep takes 37.3 hours. |
| The holds of one loop | The most-held loop needs 23.7 and 26.3 hours in the two runs, with only the minimal rests. The model gives it 10.1. |
| The leases of one resource | 21.0 and 20.7 hours on `spine-4`, without the neutral phases between them. With rests of a third of the time, that is 31 hours. |
| Every member holds for a train. | Holds that contain a train are 61% and 60% of all held time. That rule keeps a third loop from relaying a push into a false coupling. |
| A step takes a round. | 99% of the pairs are decided at hour 23.3 in virtual time. The last 244 take 14 more hours. |

So the sweep needs less evidence per coupling, or fewer loops held for it. Both are guards against wrong verdicts, so nothing was changed.
Starting trains earlier would trade held loop-hours for duration; [that was measured](hold-cost.md#each-change-alone) before every member had to hold, and not again.

## Commands

```sh
export PYTHONPATH=.
python benchmarks/scale/measure_sweep.py SCENARIO RUN --profile --speed 100 --nodes 3 --node-cores 2 \
    --plants 1 --hosts-per-plant 3 --readers 6        # Or, in virtual time: simulate_sweep.py SCENARIO RUN --seed 9371
vantra scenario score SCENARIO RUN/record
python benchmarks/scale/summarize_plant_time.py RUN
python benchmarks/scale/summarize_machine_time.py RUN --speed 100
python benchmarks/scale/summarize_messages.py RUN/state/*.messages.jsonl --speed 100
```

Reads and saves are in the last line of `RUN/sweep/service.jsonl`, and `fsync` is in `RUN/node-*/member.jsonl`. The stack samples are from `py-spy`.
The pending observations, their latency and the holds with a train were counted from the logs of messages and plans.
