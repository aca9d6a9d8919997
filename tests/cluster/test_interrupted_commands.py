"""`vantra backup` and `vantra restore` after a failure, a signal or an outage, and on a restricted host."""

import os
import shutil
import sys
import time

import pytest

from tests.agent.harness import get_time, use_virtual_time
from tests.cluster.harness import create_node_cluster, run_vantra, wait_until
from vantra.cluster import disaster_recovery
from vantra.cluster.backup import load_backup, verify_backup, write_backup
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.binary import locate_etcd
from vantra.cluster.process import ManagedProcess
from vantra.store.format import FORMAT_KEY, RESTORING
from vantra.store.interface import Put, StoreFullError, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.snapshot_reads import PIN_PREFIX


@pytest.fixture
async def node(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", node_count=1) as cluster:
        yield cluster


@pytest.fixture
async def backup_path(tmp_path):
    store = MemoryStore()
    for index in range(300):
        await store.commit([], [Put(f"test/{index}", b"")])
    await write_backup(store, tmp_path / "backup")
    return tmp_path / "backup"


async def test_restore_with_keep_does_not_retire_the_key_of_a_failed_replacement(
    node, backup_path, monkeypatch
):
    def replace_file(source, target, replace=os.replace):
        if target.name == "signing.key":
            raise PermissionError(target)
        replace(source, target)

    config = node.configs[0]
    monkeypatch.setattr(os, "replace", replace_file)
    with pytest.raises(PermissionError):
        await disaster_recovery.restore_cluster(config, backup_path, keep_credentials=False)
    assert not disaster_recovery.get_staged_backup_path(config).exists()
    await disaster_recovery.restore_cluster(config, backup_path, keep_credentials=True)
    assert disaster_recovery.read_staged_key_digests(config) == []


@pytest.mark.parametrize("cut_bytes", [0, 1])
async def test_piped_backup_is_staged_whole_or_refused(node, backup_path, cut_bytes):
    config, data = node.configs[0], backup_path.read_bytes()
    reader, writer = os.pipe()
    os.write(writer, data[: len(data) - cut_bytes])
    os.close(writer)
    with open(reader, "rb"):
        restore = disaster_recovery.restore_cluster(
            config, backup_path / f"/dev/fd/{reader}", keep_credentials=True
        )
        if cut_bytes:
            with pytest.raises(ClusterError, match=f"/dev/fd/{reader} is damaged"):
                await restore
            assert os.listdir(config.data_directory) == ["lock"]
        else:
            assert await restore == 300
            assert disaster_recovery.get_staged_backup_path(config).read_bytes() == data


@use_virtual_time
async def test_repeated_load_frees_the_earlier_one_and_waits_for_space(tmp_path):
    class FillingStore(MemoryStore):
        """The deleted keys fill the quota until 10 s after a compaction."""

        free_time = None

        async def compact(self, revision):
            self.free_time = get_time() + 10
            await super().compact(revision)

        async def commit(self, compares, operations):
            is_load = any(isinstance(x, Put) and x.key.startswith("test/") for x in operations)
            if is_load and (self.free_time is None or get_time() < self.free_time):
                raise StoreFullError("database space exceeded")
            return await super().commit(compares, operations)

    source, store = MemoryStore(), FillingStore()
    await source.commit([], [Put("test/a", b"")])
    await write_backup(source, tmp_path / "backup")
    await store.commit([], [Put(FORMAT_KEY, RESTORING), Put("partial", b"")])
    await load_backup(store, tmp_path / "backup", time.time())
    assert await store.get("test/a")


@use_virtual_time
async def test_backup_that_starts_in_an_outage_waits_and_pins_its_revision(tmp_path):
    class StartingStore(MemoryStore):
        async def get_range(self, prefix, **options):
            if get_time() < 12:
                raise StoreUnavailableError("no etcd member has a quorum")
            assert prefix or (await super().get_range(PIN_PREFIX)).entries
            return await super().get_range(prefix, **options)

    store = StartingStore()
    await store.commit([], [Put("a", b"")])
    assert await write_backup(store, tmp_path / "backup") == verify_backup(tmp_path / "backup") == 1


async def test_terminated_backup_leaves_no_file(node, tmp_path):
    directory = tmp_path / "backups"
    directory.mkdir()
    command = [sys.executable, "-m", "vantra", "backup", node.configs[0].directory, directory / "backup"]
    process = ManagedProcess("backup", command)  # It waits for the store.
    process.start()
    await wait_until(lambda: os.listdir(directory))
    await process.stop()
    assert process.exit_code != 0 and not os.listdir(directory)


async def test_offline_backup_uses_the_etcd_in_the_data_directory(node, tmp_path, monkeypatch):
    config = node.configs[0]
    (config.data_directory / "cache/vantra").mkdir(parents=True)
    shutil.copy(locate_etcd(), config.data_directory / "cache/vantra/etcd")
    (tmp_path / "home").touch()  # Permissions do not restrict root.
    monkeypatch.delenv("VANTRA_ETCD", raising=False)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "home/cache"))
    monkeypatch.setenv("PATH", "")
    node.start_nodes(0)
    await node.wait_for_voters(0)
    await node.processes[0].stop()
    exit_code, output = await run_vantra("backup", "--offline", config.directory, tmp_path / "backup")
    assert exit_code == 0, output


async def test_node_uses_the_etcd_in_a_cache_whose_parent_is_read_only(node, tmp_path, monkeypatch):
    (tmp_path / "cache/vantra").mkdir(parents=True)
    shutil.copy(locate_etcd(), tmp_path / "cache/vantra/etcd")
    monkeypatch.delenv("VANTRA_ETCD", raising=False)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("PATH", "")
    program = (
        "import os; access = os.access; "  # Permissions do not restrict root.
        "os.access = lambda path, *rest: not str(path).endswith('/cache') and access(path, *rest); "
        "from vantra.cli.main import main; main()"
    )
    command = [sys.executable, "-c", program, "node", node.configs[0].directory, "--workers=0"]
    node.processes[0] = ManagedProcess("node", command, log_path=tmp_path / "node.log")
    node.processes[0].start()
    await wait_until(lambda: "etcd" in node.read_log(0))
    assert "not on PATH" not in node.read_log(0)
    await node.wait_for_voters(0)
