# Without a quorum, a stop counted a loop as confirmed while its push was in force

**Found by** an independent test of leases and stops on real processes. A replacement process confirmed for a paused, quarantined
sender.

**Cause.** Only the status from the store subtracted the open leases. Neither subtracted a restore's quarantines.

**Fix.** No quarantined loop has confirmed. Without the store, each process that left within two `lease_seconds` must confirm too,
and so must the holders of the leases that were open when the worker started. The command keeps a loop unconfirmed if any node
knows its quarantine, and says that only a quorum can rule out other processes.

**Tried.** By argument: a mirror of all locks would add two events per lease to every worker.

**Test.** `tests/coordinator/test_stop_durability.py`.
