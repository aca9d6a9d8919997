"""A node rejoins only while its copy fits and makes progress, because other nodes wait for a rejoin."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tests.agent.harness import use_virtual_time
from tests.cluster.harness import create_node_cluster
from vantra.cluster import node
from vantra.cluster.etcd import member, member_disk, membership
from vantra.cluster.etcd.recovery_rules import MemberState, NodeReport

MIB = 1024**2


@pytest.fixture
async def supervisor(tmp_path, monkeypatch):
    """Its disk has 300 MiB free."""
    monkeypatch.setattr(member_disk.shutil, "disk_usage", lambda _: Mock(free=300 * MIB))
    async with create_node_cluster(tmp_path) as cluster:
        cluster.configs[0].data_directory.mkdir(exist_ok=True)
        exchange = Mock(
            local=NodeReport(), has_duplicate=AsyncMock(return_value=False), other_group_names=set()
        )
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


@pytest.mark.parametrize("state", MemberState)
async def test_only_a_voter_allocates_the_restart_reserve(tmp_path, monkeypatch, state):
    monkeypatch.setattr(member_disk.shutil, "disk_usage", lambda _: Mock(free=1024 * MIB))
    monkeypatch.setattr(member_disk.os, "posix_fallocate", Mock())
    monkeypatch.setattr(node, "asyncio", Mock(wraps=asyncio, sleep=AsyncMock(side_effect=[None, EOFError])))
    config = Mock(data_directory=tmp_path, settings=Mock(min_free_bytes=MIB))
    with pytest.raises(EOFError):  # After one iteration.
        await node._keep_reserve(config, NodeReport(state))
    assert (tmp_path / "reserve").exists()
    assert (tmp_path / "restart-reserve").exists() is (state is MemberState.VOTING)


@pytest.mark.parametrize(
    ("other_report", "write_interval_seconds", "database_bytes", "should_abort"),
    [
        (NodeReport(MemberState.STOPPED), 30, 0, True),
        (NodeReport(MemberState.WAITING), 30, 0, True),
        (NodeReport(MemberState.STOPPED), 15, 0, False),  # A slow link.
        (NodeReport(MemberState.STOPPED), 40, 2048 * MIB, False),  # etcd loads a large snapshot.
        (NodeReport(MemberState.VOTING), 30, 0, False),
        (None, 30, 0, False),
    ],
)
@use_virtual_time
async def test_stalled_copy_ends_if_another_node_waits(
    tmp_path, caplog, other_report, write_interval_seconds, database_bytes, should_abort
):
    peer, exchange = AsyncMock(), AsyncMock(local=NodeReport(MemberState.REJOINING))
    peer.get_status.return_value = Mock(db_size=database_bytes)
    exchange.collect_reports.return_value = {"local": exchange.local, "other": other_report}
    process = Mock()
    task = asyncio.create_task(membership.abort_stalled_copy(process, peer, exchange, tmp_path))
    for index in range(5):
        (tmp_path / "snapshot").write_bytes(bytes(index))
        await asyncio.sleep(write_interval_seconds)
    assert task.done() is process.kill.called is should_abort
    assert ("etcd_peer_port" in caplog.text) is (write_interval_seconds == 30)
    task.cancel()
