"""The parameters of ordinary trials, which neighbors subtract as covariates."""

import asyncio
import math

import pytest

from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    LOW,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    SETTINGS,
    Harness,
    Write,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra.protocol import messages
from vantra.protocol.diagnoses import OPERATION_ROUND_ID


def get_entries(harness):
    [report] = harness.service.list_messages(messages.ReportTrials)
    return [time - SERVICE_OFFSET for time in report.log.times], report.log.positions.get("setpoint")


async def run_trials(harness, end, trial_seconds=15.0, records=True):
    while get_time() < end:
        for value in (LOW, HIGH):
            async with harness.agent.trial():
                harness.plant.writes.append(Write(get_time(), value, None))
                if records:
                    harness.agent.record_parameters({"setpoint": value})
                await asyncio.sleep(trial_seconds)


@pytest.mark.parametrize("records", [True, False])
@use_virtual_time
async def test_log_covers_the_window(records):
    harness = Harness()
    await harness.start_agent(read_parameters=None if records else harness.plant.read_parameters)
    harness.service.assign_round(hold=None, report=(1001, 1049))
    await sleep_until(900)
    await run_trials(harness, 1100, records=records)
    times, positions = get_entries(harness)
    assert times == pytest.approx([1001, 1005, 1020, 1035], abs=0.1)
    assert positions == [-1, 1, -1, 1]


@use_virtual_time
async def test_hold_is_one_neutral_entry_without_its_push():
    harness = await start_harness()
    harness.service.assign_round([(PULSE_START, PULSE_END)], report=(900, 1700))
    await sleep_until(1701)
    times, positions = get_entries(harness)
    assert times == pytest.approx([900, HOLD_START - 15, HOLD_END], abs=1)
    assert positions == [-0.5, 0, -0.5]


@use_virtual_time
async def test_log_is_empty_if_the_parameters_are_unknown():
    harness = Harness()
    await harness.start_agent()
    harness.service.assign_round(report=(900, 1700))
    await run_trials(harness, 1701, records=False)
    assert get_entries(harness) == ([], None)


@use_virtual_time
async def test_trials_that_were_not_read_back_are_unknown():
    harness = Harness()
    await harness.start_agent(read_parameters=harness.plant.read_parameters)
    harness.service.assign_round()
    await run_trials(harness, 2000, records=False)
    harness.service.assign_round(round_id=2, hold=None, report=(1800, 1900))
    await asyncio.sleep(10)
    assert get_entries(harness)[1] == [pytest.approx(math.nan, nan_ok=True)]


@use_virtual_time
async def test_fast_tuner_is_averaged():
    harness = await start_harness()
    harness.service.assign_round(hold=None, report=(100, 400))
    await run_trials(harness, 401, trial_seconds=0.05)
    times, positions = get_entries(harness)
    assert len(times) < 100
    assert positions[:-2] == pytest.approx([0.25] * (len(times) - 2), abs=0.02)


@use_virtual_time
async def test_node_that_cannot_decode_the_report_gets_none():
    harness = Harness()
    harness.service.welcome = messages.Welcome(LOOP, SETTINGS)
    await harness.start_agent()
    harness.service.assign_round(hold=None, report=(100, 200))
    await run_trials(harness, 300)
    assert harness.service.list_messages(messages.ReportTrials) == []


@pytest.mark.parametrize("trial_seconds", [0.05, 0.57])
@use_virtual_time
async def test_log_for_the_harm_in_operation_keeps_the_distribution_of_a_fast_tuner(trial_seconds):
    harness = await start_harness()
    harness.service.assign_round(hold=None, report=(100, 700), round_id=OPERATION_ROUND_ID)
    await run_trials(harness, 701, trial_seconds=trial_seconds)
    times, positions = get_entries(harness)
    assert len(times) < 200
    assert set(positions) == {-1.0, 1.0}
    assert positions.count(1.0) / len(positions) == pytest.approx(0.5, abs=0.12)
