"""The store's record of the cluster's signing key and of the retired ones. It holds only digests."""

import hashlib

from vantra.store.interface import Store

RETIRED_KEY_PREFIX = "retired-key/"
# Each key that has been the cluster's. A backup has these, but lacks the retirements that followed it.
USED_KEY_PREFIX = "used-key/"
# These keys describe the nodes' files and not the data, so a backup omits them.
SIGNING_KEY_PREFIX = "signing-key/"
CLUSTER_DIGEST_KEY = SIGNING_KEY_PREFIX + "cluster"
NODE_DIGEST_PREFIX = SIGNING_KEY_PREFIX + "nodes/"


def compute_key_digest(signing_key: str) -> str:
    return hashlib.sha256(signing_key.encode()).hexdigest()


async def find_key_defect(store: Store, digest: str, can_replace_key: bool) -> str | None:
    """Return why a node may not use the key with `digest`, as the end of a sentence, or None."""
    keys = [RETIRED_KEY_PREFIX + digest, USED_KEY_PREFIX + digest, CLUSTER_DIGEST_KEY]
    retirement, earlier_use, cluster_entry = await store.get_many(keys)
    is_other_key = cluster_entry is not None and cluster_entry.value != digest.encode()
    if retirement or (earlier_use and is_other_key):
        return "was retired by a restore or a replacement; copy signing.key from a node that has the new key"
    if is_other_key and not can_replace_key:
        return (
            "is not the cluster's signing key, and may be one that was replaced; copy signing.key from "
            "another node, or start once with --new-signing-key if this key is to replace the cluster's"
        )
    return None
