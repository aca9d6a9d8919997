# Nodes that restarted on a full store refused status, pause and cancel

**Found by** an independent test of leases and stops on real processes.

**Cause.** Those routes waited for service time, which needs writes.

**Fix.** On a full store they need only a quorum, as do the lists of sweeps, stops, quarantines and amplitudes. Such a worker
shows its wall clock as the time. Its `/readyz` stays at 503, because it cannot serve agents.

**Test.** `tests/api/test_store_outages.py`.
