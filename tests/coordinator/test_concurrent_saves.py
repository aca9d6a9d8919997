"""Many processes save rounds at once through a slow store."""

import asyncio
from itertools import count

import pytest

from tests.coordinator.sweep_harness import build_fleet
from tests.coordinator.test_partitions import build_bridge, run_script
from vantra.coordinator.sweeps.round_writer import RoundWriter
from vantra.protocol.rounds import Hold, RoundPlan

WRITER_COUNT = 19
LOOPS = [build_bridge(f"loop-{index}", f"feed-{index}") for index in range(WRITER_COUNT)]


@pytest.mark.parametrize("has_changes", [False, True])
@pytest.mark.parametrize("latency_seconds", [0.02, 0.15])
def test_every_save_commits_before_its_round_starts(monkeypatch, latency_seconds, has_changes):
    async def save_round(node, index):
        rounds, fence, fleet = RoundWriter(node), node.election.leadership.fence, node.fleets.current
        await rounds.synchronize_rounds()
        await asyncio.sleep(index * latency_seconds)
        start = node.service_clock.get_time() + 1000 * latency_seconds
        plan = RoundPlan(index + 1, -1, start, start + 900, (Hold(LOOPS[index].id, start, start + 900),), ())
        await rounds.save_round([fence], plan, fleet, f"partition-{index}", None)

    async def change_fleet(node):
        for index in count():
            await node.fleets.apply_fleet(build_fleet([*LOOPS, build_bridge(f"new-{index}", "feed-0")]))

    async def save_rounds(node):
        changes = [asyncio.create_task(change_fleet(node))] if has_changes else []
        await asyncio.sleep(100 * latency_seconds)
        version = node.fleets.version
        await asyncio.gather(*(save_round(node, index) for index in range(WRITER_COUNT)))
        for task in changes:
            task.cancel()
        assert (node.fleets.version > version) == has_changes

    async def script(deployment):
        await asyncio.sleep(60)
        monkeypatch.setattr("vantra.simulation.virtual.network.MIN_LATENCY_SECONDS", latency_seconds / 2)
        monkeypatch.setattr("vantra.simulation.virtual.network.MAX_LATENCY_SECONDS", latency_seconds)
        await deployment.send_request(deployment.nodes[0], save_rounds)

    run_script(LOOPS, script)
