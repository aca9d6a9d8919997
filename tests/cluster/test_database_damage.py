"""A flipped bit in one member's database is repaired from the others, also where no record has a checksum."""

import asyncio

import pytest

from tests.cluster.harness import wait_until
from vantra.store.chunks import compress_value
from vantra.store.interface import Put

KEY, VALUE = "unchecked-key", b"unchecked-value"


def flip_bit(cluster, index, text):
    with (cluster.get_current_copy(index) / "member/snap/db").open("r+b") as file:
        data, offset = file.read(), -1
        while (offset := data.find(text, offset + 1)) >= 0:
            file.seek(offset + 1)
            file.write(bytes([text[1] ^ 1]))


async def write_value(cluster):
    await wait_until(lambda: cluster.store.commit([], [Put(KEY, VALUE)]))
    await wait_until(lambda: VALUE in (cluster.get_current_copy(2) / "member/snap/db").read_bytes())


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


@pytest.mark.parametrize(
    "value",
    [
        pytest.param(compress_value(VALUE * 3), id="checksum"),
        pytest.param(
            VALUE, id="none", marks=pytest.mark.xfail(strict=True, reason="unchecked_damage_is_copied")
        ),
    ],
)
async def test_two_members_with_the_same_corrupt_value_copy_the_intact_one(cluster, value):
    """A learner that has copied a damaged leader has the same flipped bit."""
    await wait_until(lambda: cluster.store.commit([], [Put(KEY, value)]))
    databases = [cluster.get_current_copy(index) / "member/snap/db" for index in range(3)]
    await wait_until(lambda: all(value in path.read_bytes() for path in databases))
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
