# One recorded series missed 27% of its couplings

**Found by** `benchmarks/false_alarms.py` with recorded noise: 14 of 52 couplings at `min_effect`, where 10% are allowed.

**Reproduced** at 037785f. The series is `cc0c53`, with 30 loops, a false-alarm rate of 0.001 and seeds 982026 and 982027.

**Not a bug of the detector.** The benchmark makes each coupling twice the series' average noise unit. This series' noise triples for a quarter of the time.
All 14 were on receivers that measured a unit of 1.41 to 1.77, which is that of the noisy quarter. Their couplings were 1.1 to 1.4 units, below `min_effect`,
and each verdict stated a bound above the effect: 2.05 to 3.14, against 2.

The same seeds, and 982004 and 982005 of `5f5533`, which had missed 9, were run with [washouts](../../washouts.md). Each receiver's true unit was computed from the series at the times of its readings.

| couplings | count | cleared | with a bound below the effect |
| --- | --- | --- | --- |
| At `min_effect` or more: a true unit up to 1.05 | 65 | 2 | 1 |
| Below it | 39 | 11 | 1 |

So 3% of the couplings that the contract covers were missed. The series that are idle between bursts are slow: `1ef3de` had cleared none of 52 couplings after 40 rounds, but 273 of 870 pairs were open.

**Test.** `tests/detection/test_varying_noise.py`, with a synthetic series like `cc0c53`. It checks the miss rate and the stated bounds.
