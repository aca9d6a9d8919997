# Renewing a certificate brought back a leaked signing key

**Found** by an independent test of backup, restore and recovery on real processes. The renewed node accepted the leaked
key's credentials, and refused the valid ones.

**Cause.** `init --authority` copies the authority's key, which the replacement had left, and no node compared its key
with the cluster's.

**Fix.** The store has the digest of the key that a majority of the nodes uses, and a new one retires the previous.
Earlier releases recorded no replacement, so an unknown key is accepted only from a node that has run with the cluster's
key and still has that certificate, or with `--new-signing-key`. Workers check too, so none is ready with a rejected
key.

**Cost.** One case remains undetectable: a key that an earlier release replaced, copied back to a node with its certificate and
data unchanged, looks like a replacement.

**Rejected.** Retiring the previous key at the first node that differs: one wrong file would retire the right key for
good.

**Test.** `tests/cluster/test_signing_key.py`.
