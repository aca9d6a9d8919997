# A stop that no disk had was acknowledged like a saved one

**Found by** an independent test of leases and stops on real processes. With a full disk and no quorum, a clean restart lost the
stop.

**Cause.** The failed save was only logged. A failed read or deletion ended the worker.

**Fix.** The node enforces and forwards the stop, repeats the save every 0.25 s, and answers `is_durable: false`, which the
command and the web map show. No error of the disk ends a worker. Until the save succeeds, the node's other workers do not have
the stop, and their loops stay listed as unconfirmed.

**Test.** `tests/coordinator/test_stop_durability.py`.
