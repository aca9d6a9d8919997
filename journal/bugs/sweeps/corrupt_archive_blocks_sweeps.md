# A corrupt archived map kept every later sweep from ending

**Found** by an independent test of the operator's tools on real processes, with twins for `history/sweep/`, `ledger/`, `sweep/cost`,
`receiver/` and `incarnation/`.

**Cause.** The sweep driver repeats a failed step forever, and these readers had no fallback. Damage to a compressed value raised
`zlib.error`, which the existing handlers did not catch. A corrupt diagnosis summary even ended the worker.

**Fix.** All damage raises `StoredFormatError`, and each reader has the fallback in docs/operations.md. A receiver's state is rebuilt from the values that
are saved with it. Snapshot reads do not use that state, because an export would silently lack the lost verdicts.
Its open pairs restart with new error budgets: with none, they could never be confirmed.

**Cost.** Each analysis decompresses its receiver's record once more. A corrupt ledger entry costs the loops with a daily limit one day.

**Tests.** `tests/coordinator/test_sweep_corrupt_records.py`, `test_save_replaces_a_corrupt_state_with_its_intact_verdicts`.
