# A node that started once with `--new-signing-key` refused its next start

**Found by** an independent test of the manual's replacement of the key together with the certificates.

**Cause.** The node recorded its certificate only once a majority had the key.

**Fix.** With that option it records the certificate at once, so it may bring a new key like any node that has run in the cluster.

**Test.** `test_node_that_started_once_with_a_new_key_restarts_before_a_majority_has_it` in `tests/cluster/test_signing_key.py`.
