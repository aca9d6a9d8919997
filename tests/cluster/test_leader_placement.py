"""etcd's leadership leaves a member with a slow disk."""

import asyncio
from collections import namedtuple
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.agent.harness import use_virtual_time
from tests.cluster.harness import wait_until
from vantra.cluster.etcd import leader_placement
from vantra.cluster.etcd.admin import Member
from vantra.cluster.etcd.leader_placement import Voter, read_flush_totals, transfer_if_slow
from vantra.cluster.etcd.reports import DataHash
from vantra.store.etcd_gateway import MemberStatus, ReplyHeader
from vantra.store.interface import StoreUnavailableError

FLUSHES_PER_SECOND = 50
SimpleAddress = namedtuple("SimpleAddress", "name")


class FakeMember:
    """`get_flush_seconds` takes the time. A member fails while it returns None."""

    def __init__(self, member_id, cluster, get_flush_seconds):
        self.id, self.cluster, self.get_flush_seconds = member_id, cluster, get_flush_seconds
        self.has_quorum = AsyncMock(return_value=True)

    async def read_metrics(self):
        now = int(asyncio.get_running_loop().time())
        if self.get_flush_seconds(now) is None:
            raise StoreUnavailableError("the member is down")
        seconds = sum(map(self.get_flush_seconds, range(now))) * FLUSHES_PER_SECOND
        name = "etcd_disk_wal_fsync_duration_seconds"
        return f"{name}_sum {seconds}\n{name}_count {now * FLUSHES_PER_SECOND}\n"

    async def is_leader(self):
        return self.cluster.leader_ids[-1] == self.id

    async def get_status(self):
        return MemberStatus(ReplyHeader(member_id=self.id))

    async def list_members(self):
        return [Member(0, [], self.cluster.has_learner)]

    async def transfer_leadership(self, member_id):
        self.cluster.leader_ids.append(member_id)


async def list_leaders(monkeypatch, disks, round_trip=0.001, loss=0.0, hashes=(1, 1, 1), has_learner=False):
    """Run each member's supervisor for 10 minutes. `disks` has durations of a flush, or functions of time."""
    monkeypatch.setattr(leader_placement, "measure_round_trip", AsyncMock(return_value=round_trip))
    cluster = SimpleNamespace(leader_ids=[0], has_learner=has_learner)
    voters = [
        Voter(SimpleAddress(index), FakeMember(index, cluster, x if callable(x) else lambda _, x=x: x))
        for index, x in enumerate(disks)
    ]
    exchange = SimpleNamespace(
        fetch_quorum_loss=AsyncMock(return_value=loss),
        fetch_data_hash=AsyncMock(side_effect=lambda address, *_: DataHash(hashes[address.name])),
    )
    with suppress(TimeoutError):
        async with asyncio.timeout(600):
            await asyncio.gather(
                *(transfer_if_slow(x, [y for y in voters if y != x], exchange) for x in voters)
            )
    return cluster.leader_ids


@pytest.mark.parametrize(
    ("disks", "expected_leaders"),
    [
        ([0.010, 0.004, 0.002], [0, 2]),
        ([0.010, None, 0.002], [0, 2]),
        ([0.010, 0.006, 0.006], [0]),
        ([0.002, 0.0002, 0.0002], [0]),
        ([0.5, 0.5, 0.5], [0]),
        ([lambda time: 0.1 if time % 100 < 15 else 0.001, 0.001, 0.001], [0]),
    ],
)
@use_virtual_time
async def test_leadership_moves_only_for_a_large_lasting_gain(monkeypatch, disks, expected_leaders):
    assert await list_leaders(monkeypatch, disks) == expected_leaders


@pytest.mark.parametrize(
    ("options", "expected_leaders"),
    [
        ({"round_trip": 0.05}, [0]),
        ({"round_trip": None}, [0]),
        ({"loss": 0.1}, [0]),
        ({"has_learner": True}, [0]),
        ({"hashes": (1, 2, 2)}, [0]),
        ({"hashes": (1, 1, 2)}, [0, 1]),
    ],
)
@use_virtual_time
async def test_successor_needs_good_links_and_equal_data(monkeypatch, options, expected_leaders):
    assert await list_leaders(monkeypatch, [0.010, 0.003, 0.002], **options) == expected_leaders


async def test_flushes_of_a_real_member_are_counted(cluster):
    before = await read_flush_totals(cluster.clients[0])
    await cluster.write_keys(10)
    await wait_until(cluster.clients[0].has_quorum)
    after = await read_flush_totals(cluster.clients[0])
    assert after.flush_count > before.flush_count > 0
    assert after.seconds > before.seconds > 0
