"""A Raft leader with a slow link yields to the other members (O1)."""

import asyncio
import socket
from itertools import cycle
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tests.agent.harness import use_virtual_time
from vantra.cluster.config import NodeAddress
from vantra.cluster.etcd import slow_leader
from vantra.store.etcd_gateway import MemberStatus, ReplyHeader


@pytest.mark.parametrize(
    ("round_trips", "leader_id", "expected_count"),
    [
        ([0.9, 0.9], 1, 4),  # With backoff, because this leader stays.
        ([0.9, 0.9], 2, 0),
        ([0.001, 0.9], 1, 0),
        ([None, 0.9], 1, 0),
        ([0.001, 0.001, 0.9, 0.9], 1, 0),
        ([None, 0.9, 0.9, 0.9], 1, 4),
    ],
)
@use_virtual_time
async def test_only_a_slow_leader_that_can_be_replaced_is_paused(
    monkeypatch, round_trips, leader_id, expected_count
):
    assert (
        await count_pauses(monkeypatch, [(x, float(x != 0.001)) for x in round_trips], leader_id)
        == expected_count
    )


@pytest.mark.parametrize(
    ("losses", "expected_count"),
    [([0.5, 0.5], 4), ([0.05, 0.05], 0), ([0.0, 0.5], 0), ([1.0, 0.5], 0), ([1.0, 0.5, 0.5, 0.5], 4)],
)
@use_virtual_time
async def test_only_a_lossy_leader_that_can_be_replaced_is_paused(monkeypatch, losses, expected_count):
    links = [(None if loss == 1 else 0.001, loss) for loss in losses]
    assert await count_pauses(monkeypatch, links, 1) == expected_count


@pytest.mark.parametrize(("peer_loss", "expected_count"), [(0.15, 0), (0.0, 4)])
@use_virtual_time
async def test_lossy_leader_is_paused_only_for_a_better_successor(monkeypatch, peer_loss, expected_count):
    assert await count_pauses(monkeypatch, [(0.001, 0.2)] * 2, 1, peer_loss) == expected_count


@use_virtual_time
async def test_backoff_outlasts_checks_that_find_no_defect(monkeypatch):
    monkeypatch.setattr(slow_leader, "_find_link_defect", AsyncMock(side_effect=cycle(["is lossy", None])))
    assert await count_pauses(monkeypatch, [(0.001, 0.2)] * 2, 1) == 4


@use_virtual_time
async def test_silent_peer_does_not_delay_the_check(monkeypatch):
    monkeypatch.setattr(slow_leader, "measure_round_trip", lambda x: asyncio.sleep(x or 5.0, x))
    monkeypatch.setattr(slow_leader, "measure_loss", lambda *_: asyncio.sleep(0, 1.0))
    async with asyncio.timeout(1.0):
        assert "0.90 s" in await slow_leader._find_link_defect([None, 0.9, 0.9, 0.9], 3, AsyncMock())


async def count_pauses(monkeypatch, links, leader_id, peer_loss=None):
    """`links` has each peer's round trip, and the fraction of its handshakes that is lost."""
    monkeypatch.setattr(slow_leader, "measure_round_trip", lambda peer: asyncio.sleep(0, peer[0]))
    monkeypatch.setattr(slow_leader, "measure_loss", lambda peer, _: asyncio.sleep(0, peer[1]))
    config = SimpleNamespace(peers=links, cluster=SimpleNamespace(nodes=[None, *links]))
    status, process = MemberStatus(ReplyHeader(member_id=1), leader=leader_id), Mock()
    task = asyncio.create_task(
        slow_leader.resign_if_slow(
            config,
            Mock(get_status=AsyncMock(return_value=status)),
            process,
            AsyncMock(return_value=peer_loss),
        )
    )
    await asyncio.sleep(60)
    task.cancel()
    assert process.pause.call_count == process.resume.call_count
    return process.pause.call_count


async def test_round_trip_is_the_kernels_measurement():
    with socket.create_server(("127.0.0.1", 0)) as listener:  # It never accepts.
        peer = NodeAddress("peer", "127.0.0.1", 1, 2, 3, listener.getsockname()[1])
        assert await slow_leader.measure_round_trip(peer) > 0
        assert await slow_leader.measure_loss(peer, 4) == 0
    assert await slow_leader.measure_loss(peer, 4) == 1
    assert await slow_leader.measure_round_trip(peer) is None
