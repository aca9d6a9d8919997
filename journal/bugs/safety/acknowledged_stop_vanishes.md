# An acknowledged stop with a released id vanished

**Found by** an independent test of leases and stops on real processes. A node without a quorum accepted an id that had been
released. Pushes resumed when the quorum returned.

**Cause.** The release's tombstone discarded every copy with that id, also a later request. The command also hid a quorum's 409
behind a partial result.

**Fix.** A worker refuses the released ids that it knows. Otherwise an acknowledged copy is ended only by a release that certainly
followed it in service time. A receipt in the store makes each copy count once. The cost: a copy from a node that had no service
time, and that returns only after the release, brought the stop back, which was [fixed later](released_stop_returns.md).

**Tried.** By argument: released ids on disk miss a release that the node never saw, and wall clocks would let a slow clock end a
stop.

**Test.** `tests/coordinator/test_stop_durability.py`; `tests/api/test_store_outages.py`.
