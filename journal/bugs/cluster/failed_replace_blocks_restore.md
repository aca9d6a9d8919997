# A failed `--credentials replace` blocked the next restore

**Found** by an independent test of the operator's tools on real processes. The configuration was read-only. After a
restore with `keep`, the node refused its only key as retired.

**Cause.** The digest was staged before the new key was written, and `keep` retained it.

**Fix.** The backup is staged only once the new key is written, and `keep` never retires the current key.

**Test.** `tests/cluster/test_interrupted_commands.py`.
