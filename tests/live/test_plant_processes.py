"""Two plant processes whose local clocks disagree, as on separate machines."""

import asyncio
import sys
from contextlib import ExitStack
from types import SimpleNamespace

import msgspec
import pytest

from tests.live.scenarios import GAIN, build_scenario
from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.clock import MonotonicClock
from vantra.cluster.process import ManagedProcess, reserve_port
from vantra.simulation.live import plant_server
from vantra.simulation.live.messages import GetTime, Time
from vantra.simulation.live.plant_client import MAX_BATCH_SIZE, PlantClient
from vantra.simulation.live.plant_clock import PlantClock
from vantra.simulation.live.plant_group import PlantGroup
from vantra.simulation.live.rpc import ClientConnection
from vantra.simulation.live.sharding import build_shard, partition_loops
from vantra.simulation.run_record import ActuationRow, read_rows

TIMEOUT_SECONDS = 120
CLOCK_OFFSETS = (0.0, 5000.0)
PUSH = Actuation({"cap": 2}, token=7, deadline_seconds=1000)


@pytest.fixture
async def shards(tmp_path):
    scenario, clock = build_scenario(), MonotonicClock()
    partition, origin = partition_loops(scenario.fleet, 2), clock.get_time()
    with ExitStack() as resources:
        addresses = [resources.enter_context(reserve_port()).getsockname() for _ in partition]
        processes = []
        for index, offset in enumerate(CLOCK_OFFSETS):
            shard, path = build_shard(scenario, partition, index), tmp_path / str(index)
            settings = plant_server.PlantSettings(
                shard, index, addresses, 0, 1, offset - origin, f"{path}.jsonl"
            )
            path.write_bytes(msgspec.msgpack.encode(settings))
            processes.append(
                ManagedProcess("plant", [sys.executable, "-m", plant_server.__name__, str(path)])
            )
            processes[-1].start()
            resources.callback(processes[-1].kill)
        group = await PlantGroup.connect(addresses[1], TIMEOUT_SECONDS)
        connections = [await ClientConnection.connect(address, TIMEOUT_SECONDS) for address in addresses]
        for connection in (group, *connections):
            resources.callback(connection.close)
        sender, receiver = (PlantClient(connection, clock) for connection in connections)
        yield SimpleNamespace(
            processes=processes, connections=connections, group=group, sender=sender, receiver=receiver
        )


async def test_acknowledged_push_is_visible_on_another_shard(shards):
    await shards.sender.write_actuation("sender", TIMEOUT_SECONDS, PUSH)
    readings = await asyncio.gather(
        *(shards.receiver.read_channels("receiver") for _ in range(MAX_BATCH_SIZE + 1))
    )
    assert [reading["draw"] for reading in readings] == pytest.approx([10 + GAIN] * len(readings), abs=0.1)
    assert await shards.group.list_loops("push") == ["sender"]


async def test_push_is_not_acknowledged_while_a_coupled_shard_is_paused(shards):
    shards.processes[1].pause()
    write = shards.sender.write_actuation("sender", TIMEOUT_SECONDS, PUSH)
    assert await shards.sender.read_parameters("sender") == PUSH
    assert not write.done()
    shards.processes[1].resume()
    await write


async def test_shards_share_one_timeline(shards):
    reference, other = shards.connections
    before, time, after = [
        (await x.send_request(GetTime(), Time)).time for x in (reference, other, reference)
    ]
    assert before - 10 < time < after + 10


async def test_write_past_max_apply_seconds_takes_no_effect(shards):
    with pytest.raises(WriteRejectedError, match="max_apply_seconds"):
        await shards.sender.write_actuation("sender", 0, PUSH)
    assert await shards.group.list_loops("push") == []


async def test_fence_reverts_without_requests_and_is_recorded(shards, tmp_path):
    await shards.sender.write_actuation("sender", TIMEOUT_SECONDS, Actuation(PUSH, 7, deadline_seconds=0.05))
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while await shards.group.list_loops("push"):
            await asyncio.sleep(0.02)
    with pytest.raises(WriteRejectedError, match="token=7 is stale"):
        await shards.sender.write_actuation("sender", TIMEOUT_SECONDS, PUSH)
    await shards.group.save_actuations(tmp_path / "actuations.jsonl")
    push, hold = read_rows(tmp_path / "actuations.jsonl", ActuationRow)
    assert (push.mode, push.token, hold.mode) == ("push", 7, "hold")
    assert hold.time - push.time == pytest.approx(0.05)


async def test_requests_fail_after_the_plant_exits(shards):
    shards.processes[0].kill()
    for _ in range(2):
        with pytest.raises(ConnectionError, match="disconnected"):
            await shards.sender.read_channels("sender")


def test_slow_reply_does_not_move_an_exact_offset():
    clock = PlantClock(SimpleNamespace(speed=1.0, get_time=lambda: 100.0), offset=50.0)
    clock.add_measurement(requested_at=60.0, reference_time=111.0)
    assert clock.get_time() == 150.0


def test_correction_never_moves_the_timeline_back():
    clock = PlantClock(SimpleNamespace(speed=1.0, get_time=lambda: 100.0), offset=50.0)
    assert clock.get_time() == 150.0
    clock.add_measurement(requested_at=99.0, reference_time=140.0)
    assert (clock.offset, clock.get_time()) == (41.0, 150.0)
