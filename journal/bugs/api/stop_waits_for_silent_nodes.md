# `vantra stop` was silent for over 30 s when a majority hung

**Found by** an independent test of leases and stops on real processes.

**Cause.** Without a quorum it waited for the client's timeout at every endpoint.

**Fix.** Once one node has accepted the stop, `--wait` bounds the others and the confirmations. The output names the nodes that
did not answer.

**Test.** `tests/api/test_store_outages.py`.
