"""Keep a removed host from running workers on an existing etcd, whose nodes exchange no reports.

A change of hosts is a restore, so only a restore records the hosts. The record excludes only node directories
that are older than the restoring one: a later one may belong to a host that was added since.
"""

import asyncio
import logging
from contextlib import suppress

import msgspec

from vantra.cluster.certificates import get_expiry_time
from vantra.cluster.config import CERTIFICATE_FILE, NodeAddress, NodeConfig
from vantra.cluster.etcd.recovery_rules import NodeReport
from vantra.store.codec import Codec
from vantra.store.interface import Put, StoreError
from vantra.store.mirror import decode_optional

HOSTS_KEY = "restored-hosts"  # It describes the nodes' files and not the data, so a backup omits it.
CHECK_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


class RestoredHosts(msgspec.Struct, frozen=True):
    addresses: tuple[tuple[str, int], ...]  # The host and API port of each node.
    # Of the restoring node. All certificates have one lifetime, so this orders the runs of `vantra init`.
    certificate_expiry_time: float


_CODEC = Codec(RestoredHosts)


def build_hosts_put(config: NodeConfig) -> Put:
    hosts = RestoredHosts(tuple(map(_get_api_address, config.cluster.nodes)), _read_expiry_time(config))
    return Put(HOSTS_KEY, _CODEC.encode(hosts))


async def monitor_restored_hosts(config: NodeConfig, report: NodeReport) -> None:
    """Maintain `report.is_outdated`. While the store is unavailable, the last result counts."""
    store = config.open_store()
    try:
        while True:
            with suppress(StoreError):
                hosts = decode_optional(await store.get(HOSTS_KEY), _CODEC.decode)
                is_outdated = hosts is not None and _is_removed(config, hosts)
                if is_outdated and not report.is_outdated:
                    logger.warning(
                        "the last restore had other hosts than node.json; if this host was not removed, "
                        "install its directory from a new `vantra init --authority`"
                    )
                report.is_outdated = is_outdated
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    finally:
        await store.close()


def _is_removed(config: NodeConfig, hosts: RestoredHosts) -> bool:
    is_listed = _get_api_address(config.address) in hosts.addresses
    return not is_listed and _read_expiry_time(config) < hosts.certificate_expiry_time


def _get_api_address(node: NodeAddress) -> tuple[str, int]:
    return node.host, node.api_port


def _read_expiry_time(config: NodeConfig) -> float:
    return get_expiry_time((config.directory / CERTIFICATE_FILE).read_bytes())
