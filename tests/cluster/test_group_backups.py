"""One backup covers all data groups, and restores into any number of them."""

from pathlib import Path

import pytest

from tests.cluster.harness import create_node_cluster, run_vantra, wait_until
from tests.cluster.test_data_groups import start_nodes
from tests.store.test_stored_format import RELEASES, get_fixture_directory
from vantra.cluster.backup import load_backup, write_backup
from vantra.cluster.backup_file import iterate_pairs
from vantra.store.fleets import FLEET_HEAD_KEY, HEAD_CODEC, FleetHead
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE, MIGRATING
from vantra.store.groups import combine_stores
from vantra.store.interface import Put, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.placement import PER_GROUP_KEYS, find_group_index, is_group_key

UNIX_TIME = 4_000_000_000
TRACES = {f"trace/loop-{index}/a": b"%d" % index for index in range(20)}


async def restore_into_groups(path, group_count, unix_time=UNIX_TIME):
    control, *groups = (MemoryStore() for _ in range(group_count + 1))
    await load_backup(control, path, unix_time, groups=groups)
    return control, groups


async def read_group_keys(*stores):
    return {x.key: x.value for y in stores for x in (await y.get_range("")).entries if is_group_key(x.key)}


@pytest.mark.parametrize("release", RELEASES)
async def test_backup_of_each_release_restores_whole_into_any_number_of_groups(tmp_path, release):
    path = get_fixture_directory(release) / "store.backup"
    single, _ = await restore_into_groups(path, 0)
    expected = await read_group_keys(single)
    assert any(key.startswith("verdicts/") for key in expected)
    for step, group_count in enumerate((3, 2, 0)):
        control, groups = await restore_into_groups(path, group_count, UNIX_TIME + step)
        assert await read_group_keys(*groups or [control]) == expected
        for index, group in enumerate(groups):
            keys = (await read_group_keys(group)).keys()
            assert {find_group_index(key, group_count) for key in keys - PER_GROUP_KEYS} <= {index}
            assert keys & PER_GROUP_KEYS == expected.keys() & PER_GROUP_KEYS
            assert not await read_group_keys(control)
        await write_backup(control, path := tmp_path / f"{group_count}.backup", groups)


async def test_backup_has_no_fleet_head_that_is_later_than_a_group(tmp_path):
    control, heads = MemoryStore(), [HEAD_CODEC.encode(FleetHead()), HEAD_CODEC.encode(FleetHead())]

    class ChangingGroup(MemoryStore):
        async def get_range(self, prefix, **options):
            page = await super().get_range(prefix, **options)
            if prefix == FORMAT_KEY and heads:  # The write and its record follow this read of the revision.
                await self.commit([], [Put("trace/a/a", b"%d" % len(heads))])
                await control.commit([], [Put(FLEET_HEAD_KEY, heads[0]), Put("applied", b"%d" % len(heads))])
                heads.pop()
            return page

    await write_backup(control, tmp_path / "backup", [ChangingGroup()])
    pairs = dict(iterate_pairs(tmp_path / "backup"))
    assert pairs["trace/a/a"] == pairs["applied"] == b"1"


@pytest.mark.parametrize(("stored_format", "is_migrated"), [(FORMAT_VALUE, False), (MIGRATING + b"a", True)])
async def test_restore_migrates_only_a_backup_that_may_need_it(tmp_path, stored_format, is_migrated):
    source = MemoryStore()
    await source.commit([], [Put(FORMAT_KEY, stored_format), Put("trials/obsolete", b"")])
    await write_backup(source, tmp_path / "backup")
    control, _ = await restore_into_groups(tmp_path / "backup", 2)
    assert (await control.get("trials/obsolete") is None) is is_migrated


async def test_restore_that_a_group_interrupts_starts_again(tmp_path):
    class FailingGroup(MemoryStore):
        should_fail = True

        async def commit(self, compares, operations):
            if self.should_fail and Put(FORMAT_KEY, FORMAT_VALUE) in operations:
                raise StoreUnavailableError("no etcd member has a quorum")
            return await super().commit(compares, operations)

    source, control, groups = MemoryStore(), MemoryStore(), [FailingGroup(), MemoryStore()]
    await source.commit([], [Put(*item) for item in TRACES.items()])
    await write_backup(source, tmp_path / "backup")
    with pytest.raises(StoreUnavailableError):
        await load_backup(control, tmp_path / "backup", UNIX_TIME, groups=groups)
    assert (await control.get(FORMAT_KEY)).value != FORMAT_VALUE
    groups[0].should_fail = False
    await groups[1].commit([], [Put("trace/other/a", b"")])
    await load_backup(control, tmp_path / "backup", UNIX_TIME + 1, groups=groups)
    assert await read_group_keys(*groups) == TRACES


async def write_traces(cluster):
    store = combine_stores(cluster.store, cluster.open_groups())
    for key, value in TRACES.items():
        await wait_until(lambda key=key, value=value: store.commit([], [Put(key, value)]))


async def restore_cluster(cluster, path: Path):
    exit_code, output = await run_vantra("restore", cluster.configs[0].directory, path, "--credentials=keep")
    assert exit_code == 0, output


async def test_nodes_restore_a_backup_into_more_groups_and_overwrite_no_group(tmp_path):
    async with create_node_cluster(tmp_path / "old", 1, [(1,)]) as cluster:
        await start_nodes(cluster, 0, 1)
        await write_traces(cluster)
        assert (await run_vantra("backup", cluster.configs[1].directory, tmp_path / "backup"))[0] == 0
    async with create_node_cluster(tmp_path / "new", 1, [(0,), (1,)]) as cluster:
        await start_nodes(cluster, 0, 1)
        earlier_group = cluster.open_groups()[1]
        await wait_until(lambda: earlier_group.commit([], [Put("earlier", b"")]))
        await cluster.processes[0].stop()
        cluster.replace_disk(0)
        await restore_cluster(cluster, tmp_path / "backup")
        cluster.start_nodes(0)
        await cluster.wait_for_message(0, "data group 1 has data of another history")
        assert await earlier_group.get("earlier")
        await cluster.processes[1].stop()
        cluster.replace_disk(1)
        cluster.start_nodes(1)
        await cluster.wait_for_message(0, "restored the backup")
        assert await read_group_keys(*cluster.open_groups()) == TRACES


async def test_offline_backup_combines_a_groups_last_disk_with_the_running_stores(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", 1, [(0,), (1,)]) as cluster:
        await start_nodes(cluster, 0, 1)
        await write_traces(cluster)
        await cluster.processes[1].stop()
        await cluster.write_keys(1)
        exit_code, output = await run_vantra(
            "backup", cluster.configs[1].directory, tmp_path / "backup", "--offline"
        )
        assert exit_code == 0, output
    expected = TRACES | dict.fromkeys(cluster.acknowledged, b"")
    assert dict(iterate_pairs(tmp_path / "backup")).items() >= expected.items()
