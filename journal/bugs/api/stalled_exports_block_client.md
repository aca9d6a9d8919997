# Stalled exports blocked another client although other nodes were idle

**Found** by an independent test of the clients and connectors. Four readers had stopped reading, and a fifth export
failed after 30 s.

**Cause.** A stalled export kept its slot, and the client repeated a refused export only on the same node.

**Fix.** A refused export goes to the next node. While a worker has no free slot, it ends an export that has made no
progress for 10 s.

**Rejected.** An unconditional write timeout would cut off a reader with a pager on an idle node.

**Test.** `tests/api/test_admission.py`.
