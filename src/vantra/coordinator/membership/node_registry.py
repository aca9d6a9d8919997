"""The coordinator-only nodes, the nodes that drain, and the nodes of each partition.

node-registry/address/<node>  written by a coordinator-only node, so that no other node's files list it
node-registry/drain/<node>    from an operator's request until the node is resumed
node-registry/placement       written by the leader
"""

import msgspec

from vantra.coordinator.tasks import Observable
from vantra.store.codec import Codec, Record, SkipCorruptRecord
from vantra.store.interface import Compare, Store
from vantra.store.mirror import Mirror

# These keys describe machines and not the data, so a backup omits them.
REGISTRY_PREFIX = "node-registry/"
ADDRESS_PREFIX = REGISTRY_PREFIX + "address/"
DRAIN_PREFIX = REGISTRY_PREFIX + "drain/"
PLACEMENT_KEY = REGISTRY_PREFIX + "placement"


class JoinedNode(msgspec.Struct, frozen=True):
    api_url: str
    # All certificates have one lifetime, so this orders the directories that have the same node name.
    certificate_expiry_time: float


class Drain(msgspec.Struct, frozen=True):
    has_copied_evidence: bool = False


class Placement(msgspec.Struct, frozen=True):
    assignment_revision: int = 0  # Of the `PartitionRecord` that has these partition numbers.
    nodes: dict[int, tuple[str, ...]] = {}  # By partition number. Any node serves a partition that it lacks.


JOINED_NODE_CODEC = Codec(JoinedNode)
DRAIN_CODEC = Codec(Drain)
PLACEMENT_CODEC = Codec(Placement)


class NodeRegistry(Observable[[]]):
    """Listeners are called once it is loaded, and after each change. A corrupt record counts as absent."""

    def __init__(self, store: Store) -> None:
        super().__init__()
        self.joined_urls: dict[str, str] = {}  # The API address of each coordinator-only node, by name.
        self.drains: dict[str, Drain] = {}  # By node name.
        self.placement = Placement()
        self._mirror = Mirror(store, REGISTRY_PREFIX, bytes, self._apply_change)
        self._applied_revision = 0

    def get_guard(self, key: str) -> Compare:
        """Return a compare that is true while `key` has the value that this worker knows."""
        return Compare(key, self._mirror.revisions.get(key.removeprefix(REGISTRY_PREFIX), 0))

    async def run(self) -> None:
        await self._mirror.run()

    async def wait_until_loaded(self) -> None:
        await self._mirror.wait_until_loaded()
        self._notify_listeners()

    async def wait_for_revision(self, revision: int) -> None:
        await self._mirror.wait_for_revision(revision)

    def _apply_change(self, _name: str, _old: object, _new: object) -> None:
        if self._applied_revision == self._mirror.revision:
            return
        self._applied_revision = self._mirror.revision
        nodes = self._decode_records(ADDRESS_PREFIX, JOINED_NODE_CODEC)
        self.joined_urls = {name: node.api_url for name, node in nodes.items()}
        self.drains = self._decode_records(DRAIN_PREFIX, DRAIN_CODEC)
        self.placement = self._decode_records(PLACEMENT_KEY, PLACEMENT_CODEC).get("", Placement())
        self._notify_listeners()

    def _decode_records(self, prefix: str, codec: Codec[Record]) -> dict[str, Record]:
        records = {}
        for name, value in self._mirror.values.items():
            if (key := REGISTRY_PREFIX + name).startswith(prefix):
                with SkipCorruptRecord(key):
                    records[key.removeprefix(prefix)] = codec.decode(value)
        return records
