# Under the systemd unit, etcd was cached in the data directory

**Found** by an independent test of the operator's tools on real processes. A restore moves that directory, so no node
started without a package mirror.

**Cause.** The node tested whether `$XDG_CACHE_HOME` is writable, but only its subdirectory `vantra` is.

**Fix.** It tests the executable's own directory.

**Test.** `tests/cluster/test_interrupted_commands.py`.
