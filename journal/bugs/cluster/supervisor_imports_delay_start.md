# A node started a second later than in 0.3.0

**Found** after a fault campaign in which the nodes served too late after a stop without a quorum.

**Cause.** The check of a backup's records and the preparation of a rollback made the supervisor import SciPy and Numba: 1.5 s of imports instead of 0.55 s, before it starts etcd or a worker. The logs showed no new wait.

**Fix.** Both are imported only where they are needed.

**Measured** from the start of three killed nodes on three cores until a stop could be released, in 9 starts each, alternately with 0.3.0. Before: 9.1 to 10.3 s, mean 9.8, against 9.0. After: 8.6 to 9.8 s, mean 9.3, against 9.2.
The campaign itself was not repeated.

**Test.** `test_supervisor_imports_no_numerical_library` in `tests/cluster/test_commands.py`.
