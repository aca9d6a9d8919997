# After a restore, an absent node left loops with the probes of 0.3.0

**Found by** reading the fix for [etcd-only nodes](etcd_only_node_clears_coupling.md), and by an independent test of it (`paused_etcd_only_node_clears_coupling`).
An etcd-only node was paused during a restore, and effects of 20 noise units were saved as uncoupled. A restore with `--assume-lost` had the same cause.

**Cause.** A restored store lacked `format/extended` until every configured node had shown its release.

**Fix.** A restore of format 2 writes the key, as a new cluster does. The manual allows no restore during an upgrade, and a heartbeat of 0.3.0 still removes the key.

**Limit.** A backup of format 1 switches its format only once every node has started.

**Test.** `test_restored_store_has_the_extended_format_before_every_node_has_started` in `tests/cluster/test_backup.py`.
