# A replaced host initialized the new store, and the restore was discarded

**Found by** an independent test of the manual's change of hosts. The failed machine booted before the new nodes had loaded the backup. The cluster came up without a fleet, a map or quarantines.

**Cause.** The host asked only its old peers for a pending restore, and then wrote the format. Its workers' heartbeats also made the store count as not empty.

**Fix.** A node initializes a store only if every peer has its list of hosts. It [ends its workers](removed_majority_keeps_serving.md) as soon as a peer lacks it.
A staged restore deletes the keys of a store without a format.

**Limit.** The workers of a removed host of 0.3.0 keep running.

**Test.** `test_replaced_host_does_not_initialize_the_store_before_its_restore` in `tests/cluster/test_removed_hosts.py`.
