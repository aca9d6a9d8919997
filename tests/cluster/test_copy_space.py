"""A node rejoins only while its disk can hold the copy, because other nodes wait for a rejoin."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tests.cluster.harness import create_node_cluster
from vantra.cluster.etcd import member, member_disk
from vantra.cluster.etcd.recovery_rules import MemberState, NodeReport

MIB = 1024**2


@pytest.fixture
async def supervisor(tmp_path, monkeypatch):
    """Its disk has 300 MiB free."""
    monkeypatch.setattr(member_disk.shutil, "disk_usage", lambda _: Mock(free=300 * MIB))
    async with create_node_cluster(tmp_path) as cluster:
        cluster.configs[0].data_directory.mkdir(exist_ok=True)
        exchange = Mock(local=NodeReport(), has_duplicate=AsyncMock(return_value=False))
        exchange.collect_reports = AsyncMock(return_value={"node-0": exchange.local})
        supervisor = member.MemberSupervisor(cluster.configs[0], tmp_path / "etcd", exchange, ())
        supervisor._fetch_history, supervisor._rejoin_cluster = AsyncMock(), AsyncMock()
        supervisor._peers = [AsyncMock(has_quorum=AsyncMock(return_value=True))]
        yield supervisor


async def test_rejoin_waits_for_the_space_of_the_log_and_the_database(supervisor, caplog):
    status = supervisor._peers[0].get_status.return_value = Mock(db_size=200 * MIB)
    task = asyncio.create_task(supervisor._start_member())
    await asyncio.wait([task], timeout=2)
    assert not task.done() and supervisor._report.state is not MemberState.REJOINING
    status.db_size = 100 * MIB
    await task
    supervisor._rejoin_cluster.assert_awaited_once()
    assert "too little free space" in caplog.text


async def test_copy_ends_once_it_does_not_fit(supervisor, tmp_path):
    peer, process = supervisor._peers[0], Mock()
    peer.get_status.side_effect = [Mock(db_size=100 * MIB), Mock(db_size=200 * MIB)]
    await supervisor._abort_copy_without_space(process, peer, tmp_path / "copy")
    assert peer.get_status.await_count == 2
    process.kill.assert_called_once()
