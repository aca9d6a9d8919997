# One recorded series missed 27% of its couplings

**Found by** `benchmarks/false_alarms.py` with recorded noise: 14 of 52 couplings at `min_effect`, where 10% are allowed.

**Cause.** The benchmark sizes its couplings by a series' average noise, and the detector by the noise that it measures. Where that is higher, a coupling
is below `min_effect`, and the verdict states a bound above it. Such a clearance is true.

**Result.** Nothing was changed for it, but [washouts](washouts.md) add readings. With them:

| series | loops | cleared | with a bound below the effect |
| --- | --- | --- | --- |
| `cc0c53`, whose noise triples for a quarter of the time | 30 | 7 of 104 | 2 |
| `5f5533`, whose noise falls to a quarter for a quarter of the time | 30 | 8 of 104 | 1 |
| Twelve of the 15 series, one or two fleets each | 10 | 1 of 324 | 0 |

The first run did not record which series was the worst, and the 15 were not all run again with 30 loops, so the 27% itself was neither reproduced nor refuted.
The series that are idle between bursts are slow: `1ef3de` had cleared none of 52 couplings after 40 rounds, but 273 of 870 pairs were open.

**Test.** `tests/detection/test_varying_noise.py`, with a synthetic series like the first. It clears 6 of 54 couplings, each with a true bound.
