"""The simulator draws an exploring tuner's trials only on demand. Its log must still be the plant's."""

import asyncio
import bisect
from types import SimpleNamespace

import pytest

from tests.agent.harness import (
    HOLD_END,
    HOLD_START,
    LOOP,
    SERVICE_OFFSET,
    ScriptedService,
    get_time,
    sleep_until,
    use_virtual_time,
)
from tests.simulation.schedules import create_scenario
from vantra.protocol.messages import ReportTrials
from vantra.simulation.plant import Plant
from vantra.simulation.virtual import loop_host


@use_virtual_time
async def test_log_of_an_exploring_tuner_matches_the_plant(monkeypatch):
    scenario, service = create_scenario([LOOP], []), ScriptedService()
    monkeypatch.setattr(loop_host, "SimulatedConnector", lambda *_: service)
    plant, network = Plant(scenario, seed=0), SimpleNamespace(event_loop=asyncio.get_running_loop())
    loop_host.LoopHost(LOOP, scenario, plant, network, [], seed=0).start_process()
    await sleep_until(100)
    service.assign_round(report=(HOLD_START - 300, HOLD_END + 300))
    setpoints = {}
    for time in range(int(HOLD_START) - 298, int(HOLD_END) + 300, 5):
        await sleep_until(time)
        setpoints[get_time() + SERVICE_OFFSET] = plant.read_parameters(LOOP.id, get_time())["setpoint"]
    await asyncio.sleep(10)
    [report] = service.list_messages(ReportTrials)
    positions = [report.log.positions["setpoint"][bisect.bisect(report.log.times, x) - 1] for x in setpoints]
    assert len(set(positions)) > 35
    assert [18 + x * (4 if x > 0 else 2) for x in positions] == pytest.approx(list(setpoints.values()))
