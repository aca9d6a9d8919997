# A release that was refused with 507 took effect

**Found by** an independent test of leases and stops on real processes. Stops ended although their releases got `store_full`.

**Cause.** etcd checks its quota again when it applies a transaction, applies it anyway, and returns the error.

**Fix.** After that error, `AuditedStore` reads the change's audit record, whose key is unique. If it exists, the change
succeeded. If the read fails, the answer is `unavailable`. This covers every operator's change, for one read per refusal. The
simulated store also applies the writes that are in flight when it fills.

**Test.** `tests/api/test_store_outages.py`.
