"""A11 and L9: a neighbor's push lasts until its ramp back has ended."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.agent.equipment import TRIAL_SECONDS, create_ramping_loop
from tests.agent.harness import (
    LOOP,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    SETTINGS,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Channel, Fleet, Resource
from vantra.fleet.topology import Topology
from vantra.protocol.messages import Assignment, CancelRound, GuardrailHeartbeat, GuardrailViolation
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan

RAMP_SECONDS = 80
SENDER = create_ramping_loop(4 / RAMP_SECONDS, id="sender")


async def start_neighbor(loop, sender=SENDER):
    pulse = Pulse(PULSE_START + SERVICE_OFFSET, PULSE_END + SERVICE_OFFSET, 0)
    plan = RoundPlan(1, 1, pulse.start, pulse.end, (), (Experiment("1-0", sender.id, (pulse,)),))
    topology = Topology(Fleet((Resource(loop.resources[0]),), (loop, sender)))
    harness = await start_harness(loop)
    harness.service.send_message(RoundIndex(topology, plan).build_assignment(loop.id))
    return harness


async def list_disturbances(agent, times):
    results = []
    for time in times:
        await sleep_until(time)
        async with agent.trial() as trial:
            await asyncio.sleep(1)
        results.append(trial.is_disturbed)
    return results


@pytest.mark.parametrize(("cancel_time", "dwell_seconds"), [(None, 0), (1120, 0), (1120, 60)])
@use_virtual_time
async def test_trial_is_disturbed_until_the_sender_is_back_at_neutral(cancel_time, dwell_seconds):
    harness = await start_neighbor(LOOP, replace(SENDER, min_dwell_seconds=dwell_seconds))
    if cancel_time:
        await sleep_until(cancel_time)
        harness.service.send_message(CancelRound(1))
    # A sender without a connection misses the cancellation, and pushes until its lease is about to expire.
    fall_time = cancel_time + SETTINGS.lease_seconds - TRIAL_SECONDS / 2 if cancel_time else PULSE_END
    end = fall_time + dwell_seconds + RAMP_SECONDS
    assert await list_disturbances(harness.agent, [end, end + 2 * TRIAL_SECONDS + 1]) == [True, False]


@use_virtual_time
async def test_guardrail_is_read_until_the_sender_is_back_at_neutral():
    harness = await start_neighbor(replace(LOOP, channels=(Channel("temperature", max=30),)))
    await sleep_until(2000)
    assert harness.service.list_times(GuardrailHeartbeat)[-1] >= PULSE_END + RAMP_SECONDS


@use_virtual_time
async def test_hung_read_is_reported_in_time_for_the_faster_sender_of_two_concurrent_rounds():
    async def read():
        await asyncio.sleep(1000 * (get_time() >= PULSE_START))
        return {"temperature": 20.0}

    harness = await start_harness(replace(LOOP, channels=(Channel("temperature", max=30),)), read=read)
    windows = ((PULSE_START + SERVICE_OFFSET, PULSE_END + SERVICE_OFFSET),)
    for round_id, reaction_seconds in ((2, 2.0), (1, 60.0)):
        harness.service.send_message(Assignment(round_id, None, (), windows, reaction_seconds))
    await sleep_until(PULSE_END)
    last_reading_time = harness.service.list_times(GuardrailHeartbeat)[-1]
    assert harness.service.list_times(GuardrailViolation)[0] <= last_reading_time + TRIAL_SECONDS + 2.0
