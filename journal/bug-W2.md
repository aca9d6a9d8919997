# One recorded series misses 27% of its couplings

Status: open

**Found by** `benchmarks/false_alarms.py` with recorded noise: 14 of 52 couplings at `min_effect`, where 10% are allowed.

**Cause.** `min_effect` follows the noise during the sweep, which can exceed the series' average. It was neither traced further
nor measured again.

**Test.** None, because the series is not part of the repository. [docs/error-rates.md](../docs/error-rates.md#kinds-of-signal)
has the command.
