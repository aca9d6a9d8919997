"""Which store has a key: the control store, or a data group that follows from the key alone.

All keys that a receiver's save writes are in one group, so the save is one transaction there.
"""

import hashlib
from collections.abc import Callable
from urllib.parse import unquote

from vantra.store.chunks import find_chunk_owner

# The fences of `group_fences`. They name revisions of the control store, so a backup omits them.
FENCE_PREFIX = "fence/"
# Each data group has its own value of these. A restore writes them to every group.
PER_GROUP_KEYS = frozenset({"coupling/~head", "demand/~barrier"})

# By a key's first segment: the function that maps the rest to the name which is hashed.
_NAME_PARSERS: dict[str, Callable[[str], str | None]] = {
    "receiver": str,
    "demand": str,
    "coupling": str,
    "coupling-copy": str,  # Of an earlier format. Its migration reads `coupling/` in the same store.
    "status": str,
    "evidence-root": str,
    "verdicts": lambda rest: rest.rpartition("/")[0],
    "trace": lambda rest: unquote(rest.partition("/")[0]),
    "report": lambda rest: rest.partition("-")[2],
    "history": lambda rest: rest if rest.startswith("map/") else None,
}


def compute_group_index(name: str, group_count: int) -> int:
    """Return the data group of the receiver `name`. Stored data depends on this function."""
    return int.from_bytes(hashlib.blake2b(name.encode(), digest_size=8).digest()) % group_count


def is_group_key(key: str) -> bool:
    """Return whether `key`, or every key with that prefix, is in a data group if there are any."""
    return _parse_name(key) is not None


def find_group_index(key: str, group_count: int) -> int | None:
    """Return None for a key of the control store. The result for `PER_GROUP_KEYS` is arbitrary."""
    name = _parse_name(key) if group_count else None
    return None if name is None else compute_group_index(name, group_count)


def _parse_name(key: str) -> str | None:
    segment, separator, rest = (find_chunk_owner(key) or key).partition("/")
    parse = _NAME_PARSERS.get(segment)
    return parse(rest) if parse and separator else None
