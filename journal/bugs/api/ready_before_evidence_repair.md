# `/readyz` was 200 before evidence was repaired

**Found** by an independent test of the cluster on real processes. Two disk replacements, each after the previous node
was ready, lost both copies for 2 of 10 receivers.

**Cause.** The first repair pass started after 30 s, and readiness did not depend on it.

**Fix.** Each serving worker fetches the node's own bundles at its start, and `/readyz` waits for that. It gives up
after three attempts, so a failing local file does not keep a node unready.

**Cost.** A node with an empty disk fetches at most 320 bundles a second, so at 40,000 loops it is ready at least 80 s
later (calculated). It serves requests and agents meanwhile.

**Test.** `test_node_with_an_empty_disk_is_ready_only_with_its_evidence`.
