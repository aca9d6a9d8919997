# Beside a node without workers, `/readyz` was 200 before evidence was repaired

**Found by** an independent test of recovery on real processes. Two disk replacements, each after readiness, lost both copies for 3 of
8 receivers.

**Cause.** [The fetch at a node's start](ready_before_evidence_repair.md) took its share among the configured nodes, but saves and
repairs use the live ones.

**Fix.** It waits for the list of live nodes, and takes its share among those.

**Cost.** A node that starts while another is down also fetches that one's share before it is ready.

**Test.** `test_node_with_an_empty_disk_is_ready_only_with_its_evidence` in `tests/api/test_peers.py`.
