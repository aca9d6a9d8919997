# Without a quorum, a node with an empty disk accepted no stop

**Found by** an independent test of the operator's tools. The connection was refused.

**Cause.** Workers started only once the node had seen an initialized store.

**Fix.** They start after at most 4 s. `GatedStore` refuses their requests until the node has initialized or restored the store,
so they only take stops meanwhile.

**Test.** `tests/cluster/test_uninitialized_node.py`.
