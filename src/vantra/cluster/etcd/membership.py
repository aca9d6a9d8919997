"""Replace a node's voting member with a learner, and promote the learner once it has caught up.

At most one node is absent from the voters at a time. The configured count is odd, so the size of a quorum
never changes, which `recovery_rules` relies on.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from vantra.cluster.config import NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.recovery_rules import MemberState
from vantra.cluster.etcd.reports import ReportExchange
from vantra.cluster.process import ManagedProcess
from vantra.store.interface import StoreError

POLL_SECONDS = 0.1
QUORUM_TIMEOUT_SECONDS = 10.0
# etcd repeats its first proposal after 6.4 s, so a later restart gains nothing.
RESTART_DEADLINE_SECONDS = 5.0
STALL_SECONDS = 0.5
PROGRESS_CHECK_SECONDS = 1.0
# Longer than an election and etcd's retries of a first proposal or a snapshot.
COPY_PROGRESS_TIMEOUT_SECONDS = 20.0
# etcd writes nothing while it synchronizes and indexes a snapshot. This is the rate of a slow disk.
MIN_LOAD_BYTES_PER_SECOND = 10 * 1024**2

logger = logging.getLogger(__name__)


async def register_learner(config: NodeConfig, peer: MemberClient) -> int:
    """Return the id of a new learner at this node's peer URL."""
    members = {url: member for member in await peer.list_members() for url in member.peer_urls}
    for node in config.peers:
        member = members.get(node.etcd_peer_url)
        if member is None or member.is_learner:
            # That node failed while it rejoined. A voter that never starts represents it until it returns.
            if member:
                await peer.remove_member(member.id)
            await peer.add_member(node.etcd_peer_url, is_learner=False)
    if member := members.get(config.address.etcd_peer_url):
        await peer.remove_member(member.id)
    return (await peer.add_member(config.address.etcd_peer_url, is_learner=True)).id


async def restart_stalled_learner(process: ManagedProcess, learner: MemberClient, copy: Path) -> None:
    """Restart the learner once if it serves no client although it has applied a snapshot.

    etcd serves clients once it has applied its own first proposal. If the snapshot already contains that
    entry, etcd waits for the proposal's timeout.
    """
    directory = copy / "member/snap"
    with suppress(TimeoutError):
        async with asyncio.timeout(RESTART_DEADLINE_SECONDS):
            while not any(directory.glob("*.snap")) or any(directory.glob("*.snap.db")):
                await asyncio.sleep(POLL_SECONDS)
            try:
                await asyncio.wait_for(learner.get_status(), STALL_SECONDS)
            except (StoreError, TimeoutError):
                if process.is_running:
                    process.kill()
                    process.start()


async def abort_stalled_copy(
    process: ManagedProcess, peer: MemberClient, exchange: ReportExchange, copy: Path
) -> None:
    """Kill the learner and return once no file of `copy` changes although another node waits to rejoin."""
    loop = asyncio.get_running_loop()
    last_versions, progress_time, is_logged = dict[Path, tuple[int, int]](), loop.time(), False
    while True:
        await asyncio.sleep(PROGRESS_CHECK_SECONDS)
        with suppress(StoreError, OSError):
            versions = {path: ((x := path.stat()).st_size, x.st_mtime_ns) for path in copy.rglob("*")}
            if versions != last_versions:
                last_versions, progress_time, is_logged = versions, loop.time(), False
            load_seconds = (await peer.get_status()).db_size / MIN_LOAD_BYTES_PER_SECOND
            if (idle_seconds := loop.time() - progress_time) < COPY_PROGRESS_TIMEOUT_SECONDS + load_seconds:
                continue
            if not is_logged:
                logger.error(
                    "the copy has made no progress for %d s; can the other nodes connect to etcd_peer_port?",
                    idle_seconds,
                )
                is_logged = True
            reports = (await exchange.collect_reports()).values()
            if any(x and x is not exchange.local and x.state is not MemberState.VOTING for x in reports):
                logger.warning("ending the stalled copy, so that another node can rejoin")
                process.kill()
                return


async def promote_learner(
    learner_id: int,
    process: ManagedProcess,
    learner: MemberClient,
    peer: MemberClient,
    on_caught_up: Callable[[], None],
) -> None:
    """Return once the learner is a voter. The transfer may take any time while `peer` has a quorum."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + QUORUM_TIMEOUT_SECONDS
    target_index = 0
    while process.is_running:
        try:
            members = {member.id: member for member in await peer.list_members()}
            deadline = loop.time() + QUORUM_TIMEOUT_SECONDS
            if learner_id not in members:
                raise ClusterError(f"learner {learner_id:x} was removed by another node")
            if not members[learner_id].is_learner:
                return
            target_index = target_index or (await peer.get_status()).raft_index
            if (await learner.get_status()).raft_applied_index >= target_index:
                on_caught_up()
                await peer.promote_member(learner_id)
                return
        except StoreError:
            if loop.time() > deadline:
                raise
        await asyncio.sleep(POLL_SECONDS)
    raise ClusterError(f"the learner exited with code {process.exit_code}")
