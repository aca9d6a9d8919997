"""A plan leaves time for the writes between two dwell times."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra.simulation.virtual import loop_host
from vantra.simulation.virtual.agent import VirtualAgent


@pytest.mark.parametrize(("dwell_seconds", "apply_seconds"), [(60, 4), (70, 6.5)])
def test_slow_apply_with_a_dwell_time_voids_no_push(dwell_seconds, apply_seconds, monkeypatch):
    def create_agent(loop_id, apply, **options):
        async def apply_slowly(actuation):
            await asyncio.sleep(apply_seconds)
            apply(actuation)

        return VirtualAgent(loop_id, apply=apply_slowly, **options)

    monkeypatch.setattr(loop_host, "VirtualAgent", create_agent)
    harness = SweepHarness([build_loop(loop_id, min_dwell_seconds=dwell_seconds) for loop_id in "ab"])

    @harness.run_script
    async def run_test():
        assert not (await harness.finish_sweep()).progress.voids
        await harness.assert_complete_map()
