"""A restore brings back every key and never repeats a token."""

import asyncio
import gzip
import random
import shutil

import pytest

from tests.cluster.harness import run_vantra, wait_until
from vantra.api.client import ApiClient
from vantra.api.credentials import Role, issue_credential
from vantra.api.errors import ApiError
from vantra.cluster.backup import StoreNotEmptyError, load_backup, verify_backup, write_backup
from vantra.cluster.errors import ClusterError
from vantra.cluster.store_format import READABLE_FORMATS, read_format
from vantra.coordinator.membership.election import EPOCH_CODEC, EPOCH_KEY
from vantra.store.chunks import CHUNK_BYTES, load_chunked, save_chunked
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE, RESTORING
from vantra.store.interface import Put, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.snapshot_reads import PIN_PREFIX

UNIX_TIME = 1_800_000_000
LARGE_VALUE = random.Random(1).randbytes(2 * CHUNK_BYTES)


@pytest.fixture
async def backup_path(tmp_path):
    store = MemoryStore()
    for index in range(300):
        await store.commit([], [Put(f"test/{index}", b"%d" % index)])
    await save_chunked(store, "large", LARGE_VALUE)
    await write_backup(store, tmp_path / "backup")
    return tmp_path / "backup"


async def read_current_token(store):
    return EPOCH_CODEC.decode((await store.get(EPOCH_KEY)).value).token_offset + store.revision


async def test_each_restore_of_one_backup_has_higher_tokens(backup_path):
    first, second = MemoryStore(), MemoryStore()
    await load_backup(first, backup_path, UNIX_TIME)
    for _ in range(1000):
        await first.commit([], [Put("a", b"")])
    await load_backup(second, backup_path, UNIX_TIME + 10)
    assert await read_current_token(second) > await read_current_token(first)
    assert len((await second.get_range("test/")).entries) == 300
    assert (await load_chunked(second, "large")).value == LARGE_VALUE


async def test_chunked_save_survives_repeated_revision(backup_path):
    store = MemoryStore()
    await load_backup(store, backup_path, UNIX_TIME)
    while store.revision < 301:  # The revision at which the backed-up value was staged.
        await store.commit([], [Put("a", b"")])
    await save_chunked(store, "large", LARGE_VALUE[::-1])
    assert (await load_chunked(store, "large")).value == LARGE_VALUE[::-1]


async def test_restore_replaces_only_an_interrupted_restore(backup_path):
    store = MemoryStore()
    await store.commit([], [Put("existing", b"")])
    with pytest.raises(StoreNotEmptyError):
        await load_backup(store, backup_path, UNIX_TIME)
    assert len((await store.get_range("")).entries) == 1
    await store.commit([], [Put(FORMAT_KEY, RESTORING)])
    await load_backup(store, backup_path, UNIX_TIME)
    assert await store.get("existing") is None
    assert await read_format(store) == FORMAT_VALUE


def read_header(path):
    with gzip.open(path) as stream:
        return stream.readline()


@pytest.mark.parametrize("stored_format", READABLE_FORMATS)
async def test_backup_keeps_the_format_of_its_store_and_a_restore_migrates_it(tmp_path, stored_format):
    original, restored = MemoryStore(), MemoryStore()
    await original.commit([], [Put(FORMAT_KEY, stored_format)])
    await write_backup(original, tmp_path / "backup")
    await load_backup(restored, tmp_path / "backup", UNIX_TIME)
    assert read_header(tmp_path / "backup") == b"vantra backup " + stored_format + b"\n"
    assert await read_format(restored) == FORMAT_VALUE


async def test_damaged_backup_is_refused(backup_path):
    data = backup_path.read_bytes()
    assert verify_backup(backup_path) == 304
    with pytest.raises(ClusterError, match="already exists"):
        await write_backup(MemoryStore(), backup_path)
    for damaged in (b"", b"text", data[:-1], data[:5000], data[:5000] + bytes(8) + data[5008:]):
        backup_path.write_bytes(damaged)
        with pytest.raises(ClusterError, match="backup file"):
            verify_backup(backup_path)


async def test_backup_with_damage_at_any_offset_is_whole_or_refused(tmp_path):
    store, path = MemoryStore(), tmp_path / "backup"
    expected = {f"test/{index:02}": b"%d" % index for index in range(60)}  # Three frames.
    await store.commit([], [Put(*item) for item in expected.items()])
    await write_backup(store, path)
    data = path.read_bytes()
    for offset in range(len(data)):
        head, tail = data[:offset], data[offset:]
        zeroed = (head + bytes(512) + tail[512:])[: len(data)]
        for damaged in (head, zeroed, *(head + bytes([tail[0] ^ 1 << bit]) + tail[1:] for bit in range(8))):
            path.write_bytes(damaged)
            try:
                verify_backup(path)
            except ClusterError:
                continue
            restored = MemoryStore()
            await load_backup(restored, path, UNIX_TIME)
            assert {x.key: x.value for x in (await restored.get_range("test/")).entries} == expected


async def test_backup_has_the_format_of_its_snapshot(tmp_path):
    class SwitchingStore(MemoryStore):
        async def get_range(self, prefix, **options):
            if not prefix:
                await self.commit([], [Put(FORMAT_KEY, FORMAT_VALUE), Put("migrated", b"")])
            return await super().get_range(prefix, **options)

    original, restored = SwitchingStore(), MemoryStore()
    await original.commit([], [Put(FORMAT_KEY, b"2")])
    await write_backup(original, tmp_path / "backup")
    await load_backup(restored, tmp_path / "backup", UNIX_TIME)
    assert (FORMAT_VALUE in read_header(tmp_path / "backup")) == bool(await restored.get("migrated"))


async def test_cluster_is_restored_from_its_last_disk(cluster, tmp_path):
    directory = cluster.configs[0].directory
    await cluster.wait_for_message(0, "the cluster uses this node's signing key")  # Its digest is a key.
    assert await run_vantra("backup", directory, tmp_path / "online") == (
        0,
        f"Saved 6 keys to {tmp_path / 'online'}.\n",
    )
    exit_code, output = await run_vantra("restore", "--credentials=keep", directory, tmp_path / "online")
    assert exit_code == 1 and "is in use" in output
    await cluster.write_keys()
    await cluster.check_acknowledged_keys(0)
    await cluster.processes[0].stop()
    await cluster.kill_nodes(1, 2)
    for index in (1, 2):
        cluster.replace_disk(index)
    exit_code, output = await run_vantra("backup", "--offline", directory, tmp_path / "offline")
    assert exit_code == 0, output
    exit_code, output = await run_vantra("restore", "--credentials=keep", directory, tmp_path / "offline")
    assert exit_code == 1 and "has etcd data" in output

    cluster.replace_disk(0)
    exit_code, output = await run_vantra("restore", "--credentials=keep", directory, tmp_path / "offline")
    assert exit_code == 0, output
    cluster.start_nodes(0, 1, 2)
    store = cluster.open_store(cluster.configs[1].etcd_endpoints)
    await cluster.wait_for_message(1, "starting 0 workers")
    page, epoch = await asyncio.gather(
        wait_until(lambda: store.get_range("test/")), wait_until(lambda: store.get_many([EPOCH_KEY]))
    )
    assert [entry.key for entry in page.entries] == list(cluster.acknowledged)
    assert epoch != [None]


async def test_no_node_accepts_credentials_that_a_restore_replaced(cluster, tmp_path):
    source, other, _ = cluster.configs
    old_key = source.read_signing_key()
    arguments = ("restore", source.directory, tmp_path / "backup")
    assert (await run_vantra("backup", *arguments[1:]))[0] == 0
    await cluster.kill_nodes(0, 1, 2)
    assert (await run_vantra(*arguments, "--credentials=replace"))[0] == 1  # The disk is not empty.
    for index in range(3):
        cluster.replace_disk(index)
    assert (await run_vantra(*arguments))[0] == 2
    assert source.read_signing_key() == old_key
    for _ in range(2):  # A repetition must still retire the first key.
        assert (await run_vantra(*arguments, "--credentials=replace"))[0] == 0

    shutil.copy(source.directory / "signing.key", other.directory)
    cluster.start_nodes(0)
    cluster.start_nodes(1, 2, worker_count=1)
    await cluster.wait_for_message(2, "signing.key was retired")
    assert "starting 1 workers" not in cluster.read_log(2)
    await cluster.wait_for_message(1, "Listening")
    url = other.cluster.format_api_url(other.address)
    async with ApiClient(url, issue_credential(old_key, Role.OPERATOR, "former")) as client:
        with pytest.raises(ApiError, match="not issued by this cluster"):
            await client.get("/v1/identity")
    async with ApiClient(url, issue_credential(source.read_signing_key(), Role.OPERATOR, "new")) as client:
        assert (await client.get("/v1/identity"))["subject"] == "new"


async def test_backup_pins_its_revision_and_outlasts_a_store_outage(tmp_path):
    pin_counts = []

    class FailingStore(MemoryStore):
        async def get_range(self, prefix, **options):
            if not prefix and len(pin_counts) < 2:
                pin_counts.append(len((await super().get_range(PIN_PREFIX)).entries))
                raise StoreUnavailableError("no etcd member has a quorum")
            return await super().get_range(prefix, **options)

    store = FailingStore()
    await store.commit([], [Put("a", b"")])
    assert await write_backup(store, tmp_path / "backup") == verify_backup(tmp_path / "backup") == 1
    assert pin_counts == [1, 1]
    assert not (await store.get_range(PIN_PREFIX)).entries
