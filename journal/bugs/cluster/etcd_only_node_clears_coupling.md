# With an etcd-only node, a restore or an upgrade left loops with the probes of 0.3.0

**Found by** an independent test of the manual's procedures. A sender with 8 parameters got 8 probes instead of 24, and effects of 20 noise units were saved as uncoupled.

**Cause.** The leader wrote `format/extended` only once every configured node had a heartbeat, and a node with `--workers 0` has none.

**Fix.** Such a node renews its upgrade marker while that key is absent, and the leader accepts a renewed marker as it does for format 2.

**Cost.** One read a second on such a node, and one write a second while the key is absent.

A node that is [absent after a restore](absent_node_keeps_old_probes.md) had the same effect.

**Test.** `test_node_without_workers_counts_for_the_extended_format` in `tests/coordinator/test_format_switch.py`.
