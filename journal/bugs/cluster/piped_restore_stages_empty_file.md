# A backup from a pipe was staged as an empty file

**Found** by an independent test of the operator's tools on real processes. The command reported its keys, and the node
then exited at every start.

**Cause.** The path was read twice.

**Fix.** Anything but a regular file is first copied to a temporary file.

**Test.** `tests/cluster/test_interrupted_commands.py`.
