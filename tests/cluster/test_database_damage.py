"""A flipped bit in one member's database is repaired from the others, also where no record has a checksum."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from tests.cluster.harness import wait_until
from vantra.cluster.etcd import admin
from vantra.cluster.etcd.corrupt_values import MemberReader, count_corrupt_values
from vantra.store.chunks import compress_value
from vantra.store.interface import Put

KEY, VALUE = "unchecked-key", b"unchecked-value"


def flip_bit(cluster, index, text):
    with (cluster.get_current_copy(index) / "member/snap/db").open("r+b") as file:
        data, offset = file.read(), -1
        while (offset := data.find(text, offset + 1)) >= 0:
            file.seek(offset + 1)
            file.write(bytes([text[1] ^ 1]))


async def write_value(cluster, value=VALUE):
    await wait_until(lambda: cluster.store.commit([], [Put(KEY, value)]))
    databases = [cluster.get_current_copy(index) / "member/snap/db" for index in range(3)]
    await wait_until(lambda: all(value in path.read_bytes() for path in databases))


async def read_value(cluster, index):
    store = cluster.open_store(cluster.configs[index].etcd_endpoints[:1])
    return [entry.value for entry in (await wait_until(lambda: store.get_range(KEY))).entries]


@pytest.mark.parametrize("text", [KEY.encode(), VALUE])
async def test_member_whose_database_changed_while_it_was_stopped_copies_the_others(cluster, text):
    await write_value(cluster)
    await cluster.processes[2].stop()
    flip_bit(cluster, 2, text)
    cluster.start_nodes(2)
    await cluster.wait_for_voters(2)
    assert await read_value(cluster, 2) == [VALUE]


async def test_only_the_running_member_that_differs_from_a_quorum_copies_the_others(cluster):
    await write_value(cluster)
    flip_bit(cluster, 2, VALUE)
    assert await read_value(cluster, 2) != [VALUE]
    await cluster.wait_for_message(2, "copying their data as a learner")
    await wait_until(lambda: cluster.read_log(2).count("up to date and voting") >= 2)
    assert await read_value(cluster, 2) == [VALUE]
    assert not any("differs from" in cluster.read_log(index) for index in (0, 1))


@pytest.mark.parametrize("value", [compress_value(VALUE * 3), VALUE], ids=["checksum", "none"])
async def test_two_members_with_the_same_corrupt_value_copy_the_intact_one(cluster, value):
    """A learner that has copied a damaged leader has the same flipped bit."""
    await write_value(cluster, value)
    statuses = [await wait_until(client.get_status) for client in cluster.clients]
    intact_index = next(index for index, x in enumerate(statuses) if x.leader != x.header.member_id)
    damaged_indices = {0, 1, 2} - {intact_index}
    for index in damaged_indices:
        flip_bit(cluster, index, value)

    def count_rejoins(index):
        return cluster.read_log(index).count("up to date and voting") - 1

    async def has_finished():
        # Like a worker's heartbeats. etcd has no hash for the revision at which it has compacted.
        await cluster.store.commit([], [Put("heartbeat", b"")])
        await asyncio.sleep(0.5)
        return count_rejoins(intact_index) or all(map(count_rejoins, damaged_indices))

    await wait_until(has_finished)
    assert not count_rejoins(intact_index)
    assert [await read_value(cluster, index) for index in range(3)] == [[value]] * 3


async def find_leader(cluster, indices):
    for index in indices:
        status = await wait_until(cluster.clients[index].get_status)
        if status.leader == status.header.member_id:
            return index
    return None


@pytest.mark.parametrize(
    ("text", "is_leader_damaged"), [(KEY.encode(), True), (VALUE, True), (VALUE, False)], ids=str
)
async def test_node_with_an_empty_disk_copies_the_intact_member(cluster, text, is_leader_damaged):
    await write_value(cluster)
    leader = await find_leader(cluster, range(3))
    rejoining, follower = {0, 1, 2} - {leader}
    await cluster.kill_nodes(rejoining)
    cluster.replace_disk(rejoining)
    damaged, intact = (leader, follower) if is_leader_damaged else (follower, leader)
    flip_bit(cluster, damaged, text)
    cluster.start_nodes(rejoining)
    await cluster.wait_for_voters(rejoining)
    assert await find_leader(cluster, range(3)) == intact
    assert await read_value(cluster, rejoining) == [VALUE]


async def compare_without_wal(cluster, old_copy):
    """Return the counts of corrupt records of the members 0 and 1, as after the WALs have been purged."""
    readers = [
        MemberReader(cluster.clients[index], cluster.open_store(cluster.configs[index].etcd_endpoints[:1]))
        for index in (0, 1)
    ]
    return await wait_until(lambda: count_corrupt_values(*readers, AsyncMock(return_value=False), old_copy))


async def test_old_copy_decides_which_value_is_corrupt(cluster, monkeypatch):
    monkeypatch.setattr(admin, "PAGE_SIZE", 4)
    await cluster.write_keys(10)
    await write_value(cluster)
    await cluster.kill_nodes(2)
    assert await compare_without_wal(cluster, cluster.get_current_copy(2)) == (0, 0)
    flip_bit(cluster, 0, VALUE)
    assert await compare_without_wal(cluster, cluster.get_current_copy(2)) == (1, 0)


@pytest.mark.xfail(strict=True, reason="unchecked_damage_is_copied")
async def test_corrupt_value_is_found_without_a_checksum_a_wal_or_an_old_copy(cluster):
    await write_value(cluster)
    await cluster.kill_nodes(2)
    flip_bit(cluster, 0, VALUE)
    assert await compare_without_wal(cluster, None) == (1, 0)
