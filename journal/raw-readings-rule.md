# One rule on raw readings

## Problem

The model explains away level shifts, outliers, error codes and drift, and tests the rest. A push that changes only those was cleared: a thermostat's duty cycle, a
relay with hysteresis, a tank. Each earlier fix added a guard for one shape. [docs/detection.md](../docs/detection.md) describes the rule that replaces that practice.

## Results

| benchmark | without the rule | with it |
| --- | --- | --- |
| Composed plants, held-out seeds 10000 to 10299: coupled, cleared | 72%, 11% | 84%, 5.3% |
| The same: right sizes, hidden harms, false couplings | 80%, 4 | 75%, 3, 0 of 1,500 |
| The same: held time | | 20% more |
| `generate_scenario.py --loops 100`, seed 4102, loop-hours | 839 | 839 |
| Varied fleet, seed 4203, loop-hours that the rule requests | | 3 of 1,853 |
| 70 irregular responses from seed 41000: coupled, loop-hours | 70, 813 | 70, 862 |
| 15 real traces, four loops, one seed, loop-hours | 132 | 196 |

The composed plants were measured before the bound on rare excursions was relaxed, which cleared at least one development seed again. Of their 16 wrong clearances, 12
have an integrator. The varied fleet's total was 1,594 at first, and the difference includes other changes. Seven real traces cost the same, and bursty disk and network
traces about double. [A later run](counters-and-levels.md#results) found the same miss rate as the release's.

## What failed

| attempt | result |
| --- | --- |
| The rule decides from the first look | It broke about 20 tests of late releases and event rates, which the model sizes better. Its requests are now deferred until the model and the washouts have finished. |
| A fifth of an excursion is excluded on every channel | Rare level shifts cost 6.6 hours per loop instead of 2.6, and real traces 223 instead of 196. |
| Known neighbours' exploration counts as excursions | 49 loop-hours instead of 3 on the varied fleet. |
| Trains are tested as if raw readings were independent | They rarely confirmed. Blocks of half a cell do. |
| Trains of one probe for a level that stays | 9 of 16 relays and valves with backlash were confirmed. With alternating opposite probes, 12 of 12. |
| Error codes are restored for the model after a raw response | They wrecked its noise unit. |
| The coincidence guard's low threshold is removed | 740 loop-hours instead of 839, but two tests of irregular responses fail. It stays. Only the guard that required seven readings beside outliers was deleted. |

## What remains

- A change below a fifth of an excursion, or of up to three quarters of a rare one, is cleared. The verdict states that as `raw_effect`.
- Sizes from raw readings and from paired trains are rough, unless [step tests](counters-and-levels.md) replace them.
- Real traces cost about 60% more than in the release, since the rule must bound a change of their bursts.

## Later comparisons with the release

| benchmark | release | 87fea58a | later |
| --- | --- | --- | --- |
| 12 real traces, seeds 21 to 23: loop-hours; missed of 180 | 632; 1 | | 742; 0 (6bf2fdfb) |
| The same, seeds 24 to 26 | 603; 0 | | 721; 4 (ce746a67) |
| 630 contract couplings at their smallest size, seed 9601: missed, missized, false | 3, 21, 0 | 9, 25, 1 | 4, 38, 0 (84d9645a) |
| The same, seed 9602 | 10, 16, 0 | | 9, 24, 0 (ce746a67) |

The traces cost 901 before the shorter washouts and looks at spikes. Excluding that a push adds excursions to a fifth of the readings takes about 20 pushed readings, against 4 for a first look. Without this rule, ten of the traces
cost 413 instead of 573, and the release 441. The two disk traces then cost 615 instead of 328, mostly under the delay rule. One wide pulse for each request, instead of several with gaps, cost 1,739 in all.

Sizes in the contract cases are still worse than the release's. On seed 9601 the stated errors were about equal, at a median of 11% against 10%, so a small change of the noise moves many sizes past 25%. The cause was not found.
Switching off the saturation rule and the check of single pulses left four of the five cases that were repeated unchanged.

The other guards became [independent rules](independent-rules.md).
