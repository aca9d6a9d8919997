"""Retire signing keys: in a restore, whose backup lacks later revocations, and after a replacement.

The cluster's key is the one that a majority of the nodes has. Another key may be an operator's replacement,
or a replaced one that the store never saw. The second kind arrives with a whole node directory, so only a
node that has run with the cluster's key, and still has that certificate, may bring a new key.
The key that it last ran with is not new, even to a store that a restore has left without its retirement.
"""

import asyncio
import hashlib
import logging
from collections.abc import Iterable, Iterator
from contextlib import suppress

from vantra.api import signing_keys
from vantra.api.credentials import generate_signing_key
from vantra.api.signing_keys import (
    CLUSTER_DIGEST_KEY,
    NODE_DIGEST_PREFIX,
    RETIRED_KEY_PREFIX,
    USED_KEY_PREFIX,
)
from vantra.cluster.config import CERTIFICATE_FILE, SIGNING_KEY_FILE, NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.files import read_replaceable_file, write_atomically
from vantra.store.interface import Compare, Put, Store, StoreError

REGISTRATION_INTERVAL_SECONDS = 1.0
MAX_CHECKED_KEY_BYTES = 1024  # The search for a flipped bit takes quadratic time.

logger = logging.getLogger(__name__)


def compute_key_digest(config: NodeConfig) -> str:
    return signing_keys.compute_key_digest(config.read_signing_key())


def build_retirement_puts(key_digests: Iterable[str]) -> list[Put]:
    return [Put(RETIRED_KEY_PREFIX + digest, b"") for digest in set(key_digests)]


def replace_signing_key(config: NodeConfig) -> None:
    write_atomically(config.directory / SIGNING_KEY_FILE, f"{generate_signing_key()}\n".encode())


def _iterate_flipped_digests(content: bytes) -> Iterator[str]:
    """Yield the digest of each key whose file differs from `content` in one bit."""
    for index in range(8 * len(content)):
        flipped = (int.from_bytes(content) ^ (1 << index)).to_bytes(len(content))
        yield signing_keys.compute_key_digest(flipped.decode(errors="replace").strip())


class NodeKey:
    """The signing key with which a node started."""

    def __init__(self, config: NodeConfig, is_new_key: bool) -> None:
        """`is_new_key` is the operator's assertion that the key is a replacement."""
        self._config = config
        self._digest = compute_key_digest(config)
        certificate_digest = hashlib.sha256((config.directory / CERTIFICATE_FILE).read_bytes()).digest()
        self._record = certificate_digest + self._digest.encode()
        self._record_path = config.data_directory / "certificate-digest"
        saved_record = read_replaceable_file(self._record_path)
        self._is_recorded = saved_record == self._record
        has_only_new_key = saved_record.startswith(certificate_digest) and not self._is_recorded
        path = config.directory / SIGNING_KEY_FILE
        if has_only_new_key and not is_new_key:
            saved_digest = saved_record.removeprefix(certificate_digest).decode(errors="replace")
            if saved_digest in _iterate_flipped_digests(path.read_bytes()[:MAX_CHECKED_KEY_BYTES]):
                raise ClusterError(f"{path} has a flipped bit; copy it from another node")
        self.can_replace_key = is_new_key or has_only_new_key
        # The operator's assertion must outlast a restart before a majority has the key.
        self._pending_record = certificate_digest if is_new_key and not has_only_new_key else None

    async def check_key(self, store: Store) -> None:
        if defect := await signing_keys.find_key_defect(store, self._digest, self.can_replace_key):
            raise ClusterError(f"{self._config.directory / SIGNING_KEY_FILE} {defect}")

    async def register_key(self, store: Store) -> None:
        """Return once the key, which has passed `check_key`, is the cluster's."""
        while True:
            with suppress(StoreError, OSError):
                if self._pending_record and not self._is_recorded:
                    write_atomically(self._record_path, self._pending_record)
                    self._pending_record = None
                if await self._vote_for_key(store):
                    if not self._is_recorded:
                        write_atomically(self._record_path, self._record)
                    logger.info("the cluster uses this node's signing key")
                    return
            await asyncio.sleep(REGISTRATION_INTERVAL_SECONDS)

    async def _vote_for_key(self, store: Store) -> bool:
        """Publish the digest, make it the cluster's if a majority has it, and return whether it is."""
        digest, own_key = self._digest.encode(), NODE_DIGEST_PREFIX + self._config.name
        keys = [NODE_DIGEST_PREFIX + node.name for node in self._config.cluster.nodes]
        cluster_entry, *entries = await store.get_many([CLUSTER_DIGEST_KEY, *keys])
        if self._config.is_coordinator_only:  # It has no vote.
            return cluster_entry is not None and cluster_entry.value == digest
        if not any(entry and (entry.key, entry.value) == (own_key, digest) for entry in entries):
            if cluster_entry and cluster_entry.value != digest:
                logger.warning("this signing key replaces the cluster's once a majority of the nodes has it")
            await store.commit([], [Put(own_key, digest)])
            return await self._vote_for_key(store)
        if cluster_entry and cluster_entry.value == digest:
            return True
        if 2 * sum(bool(entry and entry.value == digest) for entry in entries) <= len(entries):
            return False
        compares = [
            Compare(CLUSTER_DIGEST_KEY, cluster_entry.revision if cluster_entry else 0),
            Compare(RETIRED_KEY_PREFIX + self._digest, 0),
        ]
        retirements = build_retirement_puts([cluster_entry.value.decode()] if cluster_entry else [])
        puts = [Put(CLUSTER_DIGEST_KEY, digest), Put(USED_KEY_PREFIX + self._digest, b""), *retirements]
        return await store.commit(compares, puts) is not None
