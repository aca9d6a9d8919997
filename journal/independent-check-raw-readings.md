# An independent check of the rule on raw readings

The check used real nodes, etcd and agents on an accelerated clock, at 5c516552 unless stated, on two busy cores. Its plants were written without reading
the detector. It also covered combined guardrail reports and the operator's commands. Each result is from one run.

## Ten plants

Each plant had its own resource with a sender, an uncoupled neighbour and a receiver. Every loop has one parameter from -1 to 1, and explores within ±0.8.
Below, `u` is the sender's. The receiver reads the plant, plus 20 times its own parameter, plus white noise of 1. The settings were the defaults.
The sweep ran at 150 times real time, and was ended after 33 hours with 2 of its 60 pairs open.

| plant | reading | result for the sender |
| --- | --- | --- |
| Periodic job | `50 + (60 + 50u)` for 45 s of every 300 s, else 50 | **Uncoupled**, with a bound of 8.3 and no `raw_effect` |
| Defrost cycle | Frost grows by `(1 + 0.9u) / 600` a second. The reading is `20 + 30 frost`, and 100 for 90 s once frost reaches 1. | **Uncoupled**. The mean changes by +6 and -7.5, within the `raw_effect` of 33. |
| Rehashed flow | 30 or 90, redrawn once a minute on average, 90 with probability `0.5 + 0.4u` | Coupled, but **only the helpful push is listed**. |
| Tap changer | `400 - 30u`, a slow drift, and steps of 12 after 45 s outside a band of ±9 | Coupled. **`u = -1` is listed as -13.4 ± 2.0, harmful**, although it raises the reading by 30 and the fall follows its end. |
| Autoscaler | Load over replicas, which scale down after 240 s | Coupled. The -52.8 of `u = -1` is right, but its -90% uses the level with more replicas; -60% is right. |
| Circuit breaker | Opens for 60 s, more often above `u = 0.3` | Coupled, harmful |
| Block meter | The mean of the last complete 5 minutes | Coupled, with both signs right. The sizes are 29 ± 10 and -28 ± 9; a long push gives ±60. |
| Peak register | A maximum that resets every 15 minutes | Coupled, harmful |
| Garbage collector | A pause of 80 about every `90 / (1 + 0.8u)` s | Undecided, `inconclusive`. Its uncoupled neighbour was still open, and a suspect. |
| Congestion window | Grows linearly, and halves at a rate of `exp(1.2u) / 90` a second | Open, with an estimate of -994 ± 733 on a channel whose range is 200. Its uncoupled neighbour was undecided, `unknown_lag`. |

No uncoupled pair was reported as coupled in any run.

## A push that changes the size of a periodic load is cleared

The reading is `50 + (B + G u)` while `t mod P < D`, and otherwise 50. The table has the effect of `u = 1` averaged over time, which is `G D / P`.

| P | D | B | G | averaged effect | result after 14 hours | `ruled_out_effect` | `raw_effect` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 120 | 100 | 100 | 40 | **Uncoupled** | 32 | none |
| 900 | 180 | 100 | 100 | 20 | **Uncoupled** | 12 | none |
| 1,800 | 600 | 100 | 100 | 33 | **Uncoupled** | 1.4 | 114 |
| 600 | 120 | 200 | 200 | 40 | **Uncoupled** | 31 | 129 |
| 300 | 45 | 60 | 50 | 7.5 | **Uncoupled** | 6.3 | 32 |
| 300 | 60 | 100 | 100 | 20 | Coupled, but `u = -1` is listed twice: as -10, and as **+104, harmful** | | |
| 120 | 30 | 200 | 200 | 50 | Coupled, provisional | | |
| 600 | 120 | 0 | 100 | 20 | Coupled, provisional | | |

The first two rows contradict their own bounds even on average. The bounds of most rows show a noise unit far above the sensor's 1.
The cause was not examined.

A second run, at 5991a55c with another seed, was ended after 9 hours. It had cleared the second, fourth and fifth rows again, with a `raw_effect` of 101, 105 and 33.
The third and the last were coupled, and the other three still open.

## The harm of a two-level channel can be missing

The rehashed flow has symmetric effects of about ±24. Four more copies were all coupled. Of the five final verdicts, two listed both pushes, one only the harmful one, and
two only the helpful one. Those two pairs have the impact `helpful`, so `vantra map --harmful` omits them.

## Guardrails

Three nodes served resources with two senders and 6 or 12 guarded receivers, at 15 and 30 times real time. A full push of one sender violated all guardrails of its resource at once.

| case | pushes | from the first violating reading to neutral, plant seconds |
| --- | --- | --- |
| No node is killed. | 1 | 0.1 |
| A node is killed up to 3 plant seconds before the reading; each node in turn. | 3 | 0.0, 0.4, 8.8 |
| Two resources violate as a node is killed, and a third while it is down. | 3 | 0.4, 0.4, 0.2 |
| A node is killed, all 60 receivers violate, and a stop is started. | 1 | 16.4 |

The last case exceeds a trial of 15 s. It is 1.1 s of real time, on cores that two clusters saturated. That `vantra stop` had every confirmation after 2.3 s of real time, including the start of Python.
Each violating sender was halved exactly once. One other sender was halved too, because its push directly preceded the violating one, as [documented](../docs/operations.md#reduced-amplitudes).
That retest was cancelled, so the restoration of its amplitude was not checked. A retest with one node down ended with the expected 18 coupled and 18 uncoupled pairs.

After a violation, the status counted receivers as blocking for up to 20 plant minutes, although the push had ended and their readings were within the limits. The sweep continued.

## The operator's commands

- The entries of `held_hours_by_rule` added up to `held_loop_hours` within 1e-12 in all samples of three sweeps, which had voids and up to 278 loop-hours.
- `vantra pair` printed the rule that keeps a pair open, and a verdict's age. No page defined the rules' names; `hold-cost.md` now does.
- `payments`, `payments/api` and `payments/db/main` on `net/spine` worked with `fleet add`, `update` and `remove`, credentials, agents, the map, CSV and GraphML exports, and the web pages of loops, pairs and resources.
  A stale update was refused, and `vantra status` showed a wider range as pending until its round ended.
- After the receiver of a retest's only pair was removed, the retest briefly counted 1 undecided pair, held the other loops for another 0.3 loop-hours, and ended with no pair.
