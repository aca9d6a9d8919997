"""Channels whose dated samples arrive several trials after they were measured."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.agent.equipment import TRIAL_SECONDS
from tests.agent.harness import (
    HOLD_END,
    LOOP,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra import DatedReading
from vantra.fleet.model import Channel
from vantra.protocol.messages import GuardrailViolation, SubmitObservation
from vantra.protocol.records import VoidReason

GUARDED_LOOP = replace(LOOP, channels=(Channel("temperature", max=30),))


async def start_delayed_harness(delay_trials, loop=LOOP, hot_interval=(0, 0)):
    def read_temperature():
        measured_at = get_time() - delay_trials * TRIAL_SECONDS
        value = 50 if hot_interval[0] <= measured_at < hot_interval[1] else 20
        return {"temperature": DatedReading(value, measured_at, get_time())}

    return await start_harness(loop, read=read_temperature)


@pytest.mark.parametrize("delay_trials", [2, 8])
@use_virtual_time
async def test_observation_has_the_samples_up_to_the_end_of_its_hold(delay_trials):
    harness = await start_delayed_harness(delay_trials)
    harness.service.assign_round()
    await sleep_until(HOLD_END + 1)
    assert not harness.agent.is_held
    await sleep_until(HOLD_END + (delay_trials + 1) * TRIAL_SECONDS)
    [observation] = harness.service.list_observations()
    assert (observation.abort_reason, observation.end) == (None, HOLD_END + SERVICE_OFFSET)
    assert observation.end - TRIAL_SECONDS <= observation.times[-1] <= observation.end


@use_virtual_time
async def test_source_that_is_very_late_does_not_delay_the_observation_past_its_timeout():
    harness = await start_delayed_harness(30)
    harness.service.assign_round()
    await sleep_until(HOLD_END + 20 * TRIAL_SECONDS)
    assert harness.service.list_times(SubmitObservation)


@use_virtual_time
async def test_close_submits_an_observation_that_waits_for_samples():
    harness = await start_delayed_harness(8)
    harness.service.assign_round()
    await sleep_until(HOLD_END + 1)
    await harness.agent.close()
    assert harness.service.list_observations() and get_time() < HOLD_END + TRIAL_SECONDS


@use_virtual_time
async def test_violation_is_reported_with_its_own_time_although_it_arrives_after_the_last_push():
    harness = await start_delayed_harness(8, GUARDED_LOOP, (PULSE_END - TRIAL_SECONDS, PULSE_END))
    harness.service.assign_round(hold=None, neighbors=[(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END)
    [violation] = harness.service.list_messages(GuardrailViolation)
    assert PULSE_END - TRIAL_SECONDS - 0.1 <= violation.time - SERVICE_OFFSET <= PULSE_END + 0.1


@pytest.mark.parametrize(
    ("start", "expected"),
    [
        (PULSE_START, VoidReason.GUARDRAIL),
        (PULSE_START - 60, VoidReason.GUARDRAIL_PREEXISTING),
    ],
)
@use_virtual_time
async def test_own_push_is_not_blamed_for_a_sample_that_precedes_it(start, expected):
    harness = await start_delayed_harness(8, GUARDED_LOOP, (start, start + TRIAL_SECONDS))
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END)
    assert harness.service.list_void_reasons() == [expected]


@pytest.mark.parametrize(("scrape_trials", "delay_trials"), [(12, 0), (1, 8)])
@use_virtual_time
async def test_repeated_violation_starts_at_its_first_sample(scrape_trials, delay_trials):
    def read_temperature():
        available_at = get_time() - delay_trials * TRIAL_SECONDS
        measured_at = available_at - (available_at - PULSE_START) % (scrape_trials * TRIAL_SECONDS)
        value = 50 if PULSE_START - 1 <= measured_at < PULSE_START + 4 * TRIAL_SECONDS else 20
        return {"temperature": DatedReading(value, measured_at, get_time())}

    harness = await start_harness(GUARDED_LOOP, read=read_temperature)
    harness.service.assign_round(hold=None, neighbors=[(PULSE_START, PULSE_START + 300)])
    await sleep_until(PULSE_START + 14 * TRIAL_SECONDS)
    harness.service.welcome = replace(harness.service.welcome, accepts_repeated_reports=True)
    harness.service.connection.close()
    await asyncio.sleep(TRIAL_SECONDS)
    [violation] = [x for x in harness.service.list_messages(GuardrailViolation) if x.age_seconds]
    onset = violation.time - violation.duration_seconds - SERVICE_OFFSET
    assert onset == pytest.approx(PULSE_START, abs=0.1)
