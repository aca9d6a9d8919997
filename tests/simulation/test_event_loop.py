import asyncio

import pytest

from vantra.simulation.virtual.event_loop import Process, SimulationError, VirtualEventLoop
from vantra.simulation.virtual.network import ANY_HOST, Network
from vantra.simulation.virtual.store import StoreClient, StoreCluster
from vantra.store.interface import Put, StoreUnavailableError
from vantra.store.memory import MemoryStore


def record_ticks(start_fault, end_fault):
    event_loop, times = VirtualEventLoop(), []

    async def tick_forever():
        while True:
            await asyncio.sleep(10)
            times.append(event_loop.now)

    async def start_child_task():
        await asyncio.create_task(tick_forever())

    async def inject_fault():
        process = Process(event_loop, "ticker")
        process.start_service(start_child_task())
        await asyncio.sleep(25)
        start_fault(process)
        await asyncio.sleep(100)
        end_fault(process)
        await asyncio.sleep(15)

    event_loop.run_main(inject_fault())
    return times


def test_pause_defers_the_timers_of_child_tasks():
    assert record_ticks(Process.pause, Process.resume) == [10, 20, 125, 135]


def test_killed_process_never_runs_its_deferred_timers():
    assert record_ticks(Process.pause, Process.kill) == [10, 20]


def test_failed_service_ends_the_simulation():
    event_loop = VirtualEventLoop()

    async def raise_error():
        raise KeyError("missing")

    Process(event_loop, "node").start_service(raise_error())
    with pytest.raises(SimulationError, match=r"'node'.*missing"):
        event_loop.run_main(asyncio.sleep(1))


def test_deadlock_is_reported():
    with pytest.raises(SimulationError, match="deadlock"):
        VirtualEventLoop().run_main(asyncio.Event().wait())


def create_store():
    event_loop = VirtualEventLoop()
    cluster = StoreCluster(Network(event_loop, 0), MemoryStore(), 3, 0)
    for member in cluster.members:
        member.start_process()
    return event_loop, cluster, StoreClient(cluster, event_loop.root, 0)


def test_write_with_a_lost_reply_commits():
    event_loop, cluster, client = create_store()

    async def write_key():
        cluster.network.blocked_links.append((ANY_HOST, event_loop.root.name))
        with pytest.raises(StoreUnavailableError):
            await client.commit([], [Put("key", b"value")])
        return await cluster.data.get("key")

    assert event_loop.run_main(write_key()).value == b"value"


def test_write_buffered_by_a_paused_member_commits_after_its_timeout():
    event_loop, cluster, client = create_store()

    async def write_key():
        cluster.members[0].process.pause()
        cluster.update_leader()
        with pytest.raises(StoreUnavailableError):
            await client.commit([], [Put("key", b"value")])
        assert await client.get("key") is None
        cluster.members[0].process.resume()
        return await client.get("key")

    assert event_loop.run_main(write_key()).value == b"value"
