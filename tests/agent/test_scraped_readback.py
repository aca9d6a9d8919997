"""A read-back whose samples are dated, and rarer than one a trial."""

import asyncio

import pytest

from tests.agent.equipment import Equipment, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    TUNED,
    get_time,
    sleep_until,
    start_watchdog,
    use_virtual_time,
)
from tests.agent.test_restores import start_tuned_harness
from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra import DatedReading
from vantra.fleet.model import Parameter
from vantra.protocol.messages import ReleaseLease
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual import loop_host
from vantra.simulation.virtual.agent import VirtualAgent


class ScrapedEquipment(Equipment):
    def __init__(self, scrape_seconds, convert=float, phase=7.0):
        super().__init__(convert)
        self.scrape_seconds, self.phase = scrape_seconds, phase
        self.ignores_write = lambda: False

    async def apply(self, actuation):
        if not self.ignores_write():
            await super().apply(actuation)

    def read_parameters(self):
        scraped_at = get_time() - (get_time() - self.phase) % self.scrape_seconds
        return {"setpoint": DatedReading(self.get_value_at(scraped_at), scraped_at, get_time())}


async def start_round(plant, loop=LOOP, pulses=((PULSE_START, PULSE_END),), **options):
    harness = await start_tuned_harness(plant, loop, **options)
    harness.service.assign_round(pulses)
    return harness


@pytest.mark.xfail(strict=True, reason="scraped_readback_voids_every_push")
@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("loop", [LOOP, create_ramping_loop()])
@use_virtual_time
async def test_push_counts(loop, is_recorded):
    plant = ScrapedEquipment(60)
    harness = await start_round(plant, loop, is_recorded=is_recorded)
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [None]
    [observation] = harness.service.list_observations()
    assert (observation.abort_reason, observation.end) == (None, HOLD_END + SERVICE_OFFSET)
    assert plant.value == TUNED and not harness.agent.is_held


@pytest.mark.xfail(strict=True, reason="scraped_readback_voids_every_push")
@pytest.mark.parametrize(
    ("scrape_seconds", "rate", "is_recorded"),
    [(23, None, True), (30, 0.05, True), (60, None, True), (60, None, False), (60, 0.05, False)],
)
def test_senders_get_their_verdicts_from_the_real_service(scrape_seconds, rate, is_recorded, monkeypatch):
    def create_agent(loop_id, read_parameters, **options):
        def scrape_parameters():
            samples.append((get_time(), harness.loops[loop_id].plant_client.read_parameters()["cap"]))
            event_loop.call_later(scrape_seconds, scrape_parameters)

        def read_sample():
            time, value = samples[-1] if samples else (0.0, None)
            return {"cap": None if value is None else DatedReading(value, time, get_time())}

        samples, event_loop = [], asyncio.get_running_loop()
        event_loop.call_later(1, scrape_parameters)
        agent = VirtualAgent(loop_id, read_parameters=read_sample, **options)
        if not is_recorded:
            agent.record_parameters = lambda _: None
        return agent

    monkeypatch.setattr(loop_host, "VirtualAgent", create_agent)
    monkeypatch.setattr(loop_host.LoopHost, "batches_reads", False)
    harness = SweepHarness([build_loop(x, parameters={"cap": Parameter(0, 1, 2, rate)}) for x in "abc"])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.assert_complete_map()
