import asyncio
import itertools
from collections import Counter

import pytest

from vantra.coordinator.analysis.node_slots import NodeSlots
from vantra.simulation.virtual.event_loop import VirtualEventLoop

SECONDS = {"a": 1.0, "b": 1.0, "c": 1.0, "d": 2.0, "e": 4.0}


def test_nodes_of_unequal_speed_finish_together():
    slots, counts, event_loop = NodeSlots(2), Counter(), VirtualEventLoop()

    async def send_request(nodes):
        async with slots.acquire_slot(nodes) as node:
            assert node in nodes
            counts[node] += 1
            await asyncio.sleep(SECONDS[node])

    async def send_requests():
        tasks = [
            asyncio.create_task(send_request(x))
            for _ in range(100)
            for x in itertools.permutations(SECONDS, 2)
        ]
        await asyncio.sleep(0.5)
        for task in tasks[:20]:  # Some hold a slot, and some wait.
            task.cancel()
        await asyncio.wait(tasks)

    event_loop.run_main(send_requests())
    assert event_loop.now == pytest.approx(1980 / sum(2 / x for x in SECONDS.values()), rel=0.03)


def test_lower_slot_count_applies_to_the_waiting_requests():
    slots, event_loop = NodeSlots(4), VirtualEventLoop()

    async def send_request():
        async with slots.acquire_slot("a"):
            await asyncio.sleep(1)

    async def send_requests():
        requests = asyncio.gather(*(send_request() for _ in range(12)))
        await asyncio.sleep(0.5)
        slots.slot_count = 2
        await requests

    event_loop.run_main(send_requests())
    assert event_loop.now == pytest.approx(1 + 8 / 2)


def test_earliest_due_time_is_served_first():
    slots, served = NodeSlots(1), []

    async def send_request(due_time, index):
        async with slots.acquire_slot("a", due_time):
            served.append((due_time, index))
            await asyncio.sleep(1)

    async def send_requests():
        await asyncio.gather(*(send_request(x, index) for index, x in enumerate([9, 9, 5, 9, 1, 5])))

    VirtualEventLoop().run_main(send_requests())
    assert served == [(9, 0), (1, 4), (5, 2), (5, 5), (9, 1), (9, 3)]
