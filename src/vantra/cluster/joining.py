"""Registers a coordinator-only node in the store, which it never initializes, restores or migrates."""

import asyncio
import logging
from contextlib import suppress

from vantra.cluster.certificates import get_expiry_time
from vantra.cluster.config import CERTIFICATE_FILE, NodeConfig
from vantra.cluster.etcd.recovery_rules import NodeReport
from vantra.coordinator.membership.node_registry import ADDRESS_PREFIX, JOINED_NODE_CODEC, JoinedNode
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import Compare, Put, Store, StoreError
from vantra.store.mirror import decode_optional

CHECK_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def maintain_registration(config: NodeConfig, report: NodeReport) -> None:
    """Register the node again after each restore, and maintain `report.is_outdated`."""
    expiry_time = get_expiry_time((config.directory / CERTIFICATE_FILE).read_bytes())
    node = JoinedNode(config.cluster.format_api_url(config.address), expiry_time)
    while True:
        store = config.open_store()  # A client refuses the new etcd cluster of a restore.
        try:
            with suppress(StoreError):
                while True:
                    successor = await _register_node(store, config.name, node)
                    if successor and not report.is_outdated:
                        logger.warning("a later node at %s has the name %s", successor.api_url, config.name)
                    report.is_outdated = successor is not None
                    await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        finally:
            await store.close()
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)


async def _register_node(store: Store, name: str, node: JoinedNode) -> JoinedNode | None:
    """Return the node with another address and a later directory that has `name`, if there is one."""
    key = ADDRESS_PREFIX + name
    format_entry, entry = await store.get_many([FORMAT_KEY, key])
    registered = decode_optional(entry, JOINED_NODE_CODEC.decode)
    if registered and registered.certificate_expiry_time >= node.certificate_expiry_time:
        return registered if registered.api_url != node.api_url else None
    if format_entry and format_entry.value == FORMAT_VALUE:
        compares = [Compare(FORMAT_KEY, format_entry.revision), Compare(key, entry.revision if entry else 0)]
        if await store.commit(compares, [Put(key, JOINED_NODE_CODEC.encode(node))]):
            logger.info("joined the cluster as a coordinator-only node")
    return None
