"""A restore starts a new history, and a disk of another one neither overwrites it nor is deleted (P3)."""

import time

import msgspec
import pytest

from tests.cluster.harness import create_node_cluster, run_vantra, wait_until
from vantra.cluster.backup import load_backup, write_backup
from vantra.cluster.etcd.raft_log import read_log_state
from vantra.store.memory import MemoryStore

ALL = (0, 1, 2)


@pytest.fixture
async def backup_path(tmp_path):
    await write_backup(MemoryStore(), tmp_path / "backup")
    return tmp_path / "backup"


async def restore_with_supervisors(cluster, backup_path):
    directory = cluster.configs[0].directory
    assert (await run_vantra("restore", "--credentials=keep", directory, backup_path))[0] == 0
    cluster.start_nodes(*ALL)
    await cluster.wait_for_voters(*ALL)
    await cluster.wait_for_message(0, "restored the backup")


async def restore_with_repeated_token(cluster, backup_path):
    """Repeat etcd's cluster id and member ids, as release 0.3.0 does."""
    for index in ALL:
        cluster.start_member(index)
    await wait_until(cluster.clients[0].has_quorum)
    await wait_until(lambda: cluster.store.get_range(""))
    await load_backup(cluster.store, backup_path, time.time())


async def wait_for_databases(cluster):
    """etcd commits its database up to 100 ms after its log."""
    await cluster.write_keys()
    key = max(cluster.acknowledged).encode()
    for index in ALL:
        path = cluster.get_current_copy(index) / "member/snap/db"
        await wait_until(lambda path=path: path.exists() and key in path.read_bytes())


async def create_two_histories(cluster, backup_path, restore):
    """Return the disks of the earlier history, whose logs rank above those of the current one."""
    await restore(cluster, backup_path)
    await cluster.write_keys(100)
    for _ in range(3):
        await cluster.kill_nodes(*ALL)
        for index in ALL:
            cluster.start_member(index)
        await wait_for_databases(cluster)
    await cluster.kill_nodes(*ALL)
    old_position = read_log_state(cluster.get_current_copy(2)).position
    old_disks = [cluster.copy_disk(index) for index in ALL]
    for index in ALL:
        cluster.replace_disk(index)
    cluster.acknowledged = {f"old/{index}": 0 for index in range(200)}  # Advances the keys' numbers.
    cluster.store = cluster.open_store(cluster.configs[0].etcd_endpoints)
    await restore(cluster, backup_path)
    await wait_for_databases(cluster)
    await cluster.kill_nodes(*ALL)
    assert read_log_state(cluster.get_current_copy(0)).position < old_position
    return old_disks


@pytest.mark.parametrize("restore", [restore_with_supervisors, restore_with_repeated_token])
async def test_disk_from_before_restore_is_outvoted_and_kept(tmp_path, backup_path, restore):
    async with create_node_cluster(tmp_path / "cluster") as cluster:
        old_disks = await create_two_histories(cluster, backup_path, restore)
        cluster.replace_disk(2, old_disks[2])
        old_log = read_log_state(cluster.get_current_copy(2))
        cluster.start_nodes(*ALL)
        await cluster.wait_for_voters(*ALL)
        await cluster.check_acknowledged_keys(*ALL)
        assert await cluster.store.get("test/000000") is None
        (retained,) = cluster.configs[2].data_directory.glob("retained-*")
        assert read_log_state(retained) == old_log
        assert str(retained) in cluster.read_log(2)


async def test_majority_from_before_restore_does_not_start(tmp_path, backup_path):
    async with create_node_cluster(tmp_path / "cluster") as cluster:
        old_disks = await create_two_histories(cluster, backup_path, restore_with_repeated_token)
        for index in (1, 2):
            cluster.replace_disk(index, old_disks[index])
        cluster.start_nodes(*ALL)
        for index in ALL:
            await cluster.wait_for_message(index, "different histories")
            assert "vantra restore" in cluster.read_log(index)
            assert not cluster.has_member_process(index)


async def test_nodes_with_different_cluster_ids_are_restored(tmp_path, backup_path):
    async with create_node_cluster(tmp_path / "cluster") as cluster:
        for config in cluster.configs:  # Release 0.3.0 draws an id with each renewal of a certificate.
            cluster_config = msgspec.structs.replace(config.cluster, id=config.name)
            settings = msgspec.structs.replace(config.settings, cluster=cluster_config)
            (config.directory / "node.json").write_bytes(msgspec.json.encode(settings))
        await restore_with_supervisors(cluster, backup_path)
        await cluster.write_keys()
        await cluster.check_acknowledged_keys(*ALL)
