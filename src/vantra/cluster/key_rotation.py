"""Retire a signing key during a restore, because a backup lacks the revocations made after it."""

import hashlib
from collections.abc import Iterable

from vantra.api.credentials import generate_signing_key
from vantra.cluster.config import SIGNING_KEY_FILE, NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.files import write_atomically
from vantra.store.interface import Put, Store

RETIRED_KEY_PREFIX = "retired-key/"


def compute_key_digest(config: NodeConfig) -> str:
    return hashlib.sha256(config.read_signing_key().encode()).hexdigest()


def build_retirement_puts(key_digests: Iterable[str]) -> list[Put]:
    return [Put(RETIRED_KEY_PREFIX + digest, b"") for digest in set(key_digests)]


def replace_signing_key(config: NodeConfig) -> None:
    write_atomically(config.directory / SIGNING_KEY_FILE, f"{generate_signing_key()}\n".encode())


async def check_signing_key(store: Store, config: NodeConfig) -> None:
    if await store.get(RETIRED_KEY_PREFIX + compute_key_digest(config)):
        raise ClusterError(
            f"{config.directory / SIGNING_KEY_FILE} was retired by `vantra restore --credentials replace`; "
            f"copy {SIGNING_KEY_FILE} from the node that ran it"
        )
