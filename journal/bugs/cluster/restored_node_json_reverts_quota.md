# A replaced machine's outdated quota made the cluster refuse writes

**Found** by an independent test of the operator's tools on real processes. Healthy nodes answered some changes with
507.

**Cause.** A member raises the space alarm for all at its own quota, and the others cleared it again.

**Fix.** Nodes report their configured quota, and a starting member uses the highest.

**Cost.** A lower quota applies only from the restart after every `node.json` has it. A clean restart waits up to 1.5 s
for the report of a silent node.

**Test.** `test_node_with_an_outdated_quota_uses_that_of_its_peers`.
