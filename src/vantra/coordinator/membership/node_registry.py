"""The coordinator-only nodes. Each registers itself, so the other nodes' files do not list it."""

import msgspec

from vantra.coordinator.tasks import Observable
from vantra.store.codec import Codec
from vantra.store.interface import Store
from vantra.store.mirror import Mirror

# These keys describe machines and not the data, so a backup omits them.
REGISTRY_PREFIX = "node-registry/"
ADDRESS_PREFIX = REGISTRY_PREFIX + "address/"


class JoinedNode(msgspec.Struct, frozen=True):
    api_url: str
    # All certificates have one lifetime, so this orders the directories that have the same node name.
    certificate_expiry_time: float


JOINED_NODE_CODEC = Codec(JoinedNode)


class NodeRegistry(Observable[[]]):
    """Listeners are called once it is loaded, and after each change."""

    def __init__(self, store: Store) -> None:
        super().__init__()
        self._addresses = Mirror(store, ADDRESS_PREFIX, JOINED_NODE_CODEC.decode, self._apply_change)

    def get_joined_urls(self) -> dict[str, str]:
        """Return the API address of each coordinator-only node, by name."""
        return {name: node.api_url for name, node in self._addresses.values.items()}

    async def run(self) -> None:
        await self._addresses.run()

    async def wait_until_loaded(self) -> None:
        await self._addresses.wait_until_loaded()
        self._notify_listeners()

    def _apply_change(self, _name: str, _old: object, _new: object) -> None:
        self._notify_listeners()
