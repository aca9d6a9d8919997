# A killed sidecar's command outlived its timeout

**Found by** an independent test of the connectors on real processes. The orphan applied the extreme after the lease was released.

**Cause.** Only the sidecar's event loop enforced the timeout.

**Fix.** A guard process starts first, and the command joins its process group. The guard kills that group at the timeout, or when its pipe from the sidecar closes. A parent-death signal would miss the command's children and a stopped sidecar.

**Cost.** One start of Python, without `site`, beside each command.

**Tests.** `tests/agent/test_sidecar_writes.py::test_command_outlives_neither_the_sidecar_nor_its_timeout`.
