"""P1: the lock of a copied state directory does not show that the original's process has stopped."""

import asyncio
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from tests.agent.harness import (
    HIGH,
    LOOP,
    PULSE_END,
    PULSE_START,
    Harness,
    sleep_until,
    start_harness,
    start_watchdog,
    use_virtual_time,
)
from vantra.agent import async_agent, file_storage
from vantra.protocol.messages import Hello, ReleaseLease, RevokeLease
from vantra.protocol.records import VoidReason


class InlineStorage(file_storage.FileMarkerStorage):
    """Saves without a thread, for virtual time."""

    def save_marker(self, marker):
        self.marker_path.write_bytes(msgspec.json.encode(marker))


@pytest.fixture(autouse=True)
def leave_signals_alone(monkeypatch):
    monkeypatch.setattr(async_agent, "register_agent", lambda _: None)


async def list_released_tokens(harness, holder, has_watchdog=False):
    """Start a process on the harness's storage, and let the service ask it for the proof of token 1."""
    if has_watchdog:
        start_watchdog(harness)
    else:
        for _ in range(2):  # A restart must not forget what the first process could not prove.
            await harness.start_agent()
            await asyncio.sleep(1)
            harness.agent.terminate()
        await harness.start_agent()
        await asyncio.sleep(1)
        harness.service.send_message(RevokeLease("1-0", 1, holder, VoidReason.LEASE_EXPIRED))
    await asyncio.sleep(100)
    assert harness.plant.writes[-1].value != HIGH
    return {release.token for release in harness.service.list_messages(ReleaseLease)}


async def start_sender(loop, directory):
    harness = await start_harness(loop, storage=InlineStorage(LOOP.id, directory), max_apply_seconds=1)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    return harness, harness.service.list_messages(Hello)[0].incarnation


async def list_tokens_released_by_copy(directory, loop, copy_time, has_watchdog):
    original, holder = await start_sender(loop, directory / "original")
    await sleep_until(copy_time)
    shutil.copytree(directory / "original", directory / "copy")
    await sleep_until(PULSE_START + 60)
    copy = Harness(loop, plant=original.plant, storage=InlineStorage(LOOP.id, directory / "copy"))
    copy.rng.seed(2)
    return await list_released_tokens(copy, holder, has_watchdog)


COPY_CASES = [(100, False), (PULSE_START + 50, False), (PULSE_START + 50, True)]


@pytest.mark.parametrize(("copy_time", "has_watchdog"), COPY_CASES)
@use_virtual_time
async def test_copy_does_not_release_the_lease_of_the_original(tmp_path, copy_time, has_watchdog):
    loop = replace(LOOP, max_apply_seconds=1)
    assert await list_tokens_released_by_copy(tmp_path, loop, copy_time, has_watchdog) == set()


@pytest.mark.parametrize(("copy_time", "has_watchdog"), COPY_CASES)
@use_virtual_time
async def test_copy_releases_the_lease_behind_a_fence(tmp_path, copy_time, has_watchdog):
    loop = replace(LOOP, fenced_actuator=True)
    assert await list_tokens_released_by_copy(tmp_path, loop, copy_time, has_watchdog) == {1}


async def list_tokens_released_by_snapshot(directory, monkeypatch, loop, change, snapshot_time, has_watchdog):
    """The lock file keeps its inode, as in a block-level snapshot."""
    harness, holder = await start_sender(loop, directory)
    await sleep_until(snapshot_time)
    snapshot = harness.storage.marker_path.read_bytes()
    await sleep_until(PULSE_START + 60)
    harness.agent.terminate()
    harness.storage.marker_path.write_bytes(snapshot)
    identity = replace(harness.storage.identify_lock(), **change)
    monkeypatch.setattr(harness.storage, "identify_lock", lambda: identity)
    return await list_released_tokens(harness, holder, has_watchdog)


SNAPSHOT_CHANGES = [{"boot_id": "second"}, {"boot_id": ""}, {"device": -1}]


@pytest.mark.parametrize("change", SNAPSHOT_CHANGES)
@pytest.mark.parametrize("case", COPY_CASES[1:])
@use_virtual_time
async def test_disk_snapshot_does_not_release_the_lease_of_the_original(tmp_path, monkeypatch, change, case):
    loop = replace(LOOP, max_apply_seconds=1)
    assert await list_tokens_released_by_snapshot(tmp_path, monkeypatch, loop, change, *case) == set()


@pytest.mark.parametrize(("change", "is_fenced"), [({}, False), ({"boot_id": "second"}, True)])
@pytest.mark.parametrize("case", COPY_CASES[1:])
@use_virtual_time
async def test_restart_releases_the_lease_and_a_reboot_does_so_behind_a_fence(
    tmp_path, monkeypatch, change, is_fenced, case
):
    loop = replace(LOOP, max_apply_seconds=1, fenced_actuator=is_fenced)
    assert await list_tokens_released_by_snapshot(tmp_path, monkeypatch, loop, change, *case) == {1}
