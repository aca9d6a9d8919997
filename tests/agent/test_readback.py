"""Actuators that round, stick or take only integers, and other writers of the parameters."""

import asyncio
import math
import random
from functools import partial

import pytest
from msgspec.structs import replace

from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    TUNED,
    Harness,
    Plant,
    get_time,
    sleep_until,
    start_watchdog,
    use_virtual_time,
)
from vantra import Actuation, WriteRejectedError
from vantra.fleet.model import Parameter
from vantra.protocol.messages import Assignment, CancelRound, HoldProgress, ReleaseLease, StopState
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import EXPLICIT_PROBE_INDEX, Experiment, Hold, Pulse
from vantra.simulation.virtual.event_loop import Process

PULSES = [(PULSE_START, PULSE_END), (1400.0, 1500.0)]


class ConvertingPlant(Plant):
    def __init__(self, convert):
        super().__init__()
        self.convert = convert

    def apply(self, actuation):
        super().apply(Actuation({"setpoint": self.convert(actuation["setpoint"])}, actuation.token))


async def start_round(plant=None, parameter=None, amplitude=1.0, **options):
    harness = Harness(replace(LOOP, parameters={"setpoint": parameter}) if parameter else LOOP, plant=plant)
    await harness.start_agent(**{"read_parameters": harness.plant.read_parameters, **options})
    harness.service.assign_round(PULSES, amplitude=amplitude)
    return harness


@pytest.mark.parametrize(
    "time", [HOLD_START + 20, PULSE_START - 2, PULSE_START + 0.1, PULSE_END - 2, PULSE_END + 1]
)
@use_virtual_time
async def test_second_writer_voids_the_push_and_truncates_the_hold(time):
    harness = await start_round()
    await sleep_until(time)
    harness.plant.apply(Actuation({"setpoint": 19.0}))
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]
    [observation] = harness.service.list_observations()
    assert time - 17 <= observation.end - SERVICE_OFFSET <= time
    assert observation.abort_reason == VoidReason.ACTUATOR_ERROR


@use_virtual_time
async def test_rolling_deploy_voids_the_push_of_the_old_process():
    old = await start_round()
    await sleep_until(PULSE_START + 50)
    new = Harness(plant=old.plant)
    await new.start_agent()
    assert old.plant.get_value_at(get_time()) == HIGH
    await new.apply_tuned_value()
    await sleep_until(HOLD_END + 100)
    assert old.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@use_virtual_time
async def test_push_that_cannot_be_read_back_is_void():
    plant = Plant()
    harness = await start_round(
        plant,
        read_parameters=lambda: {} if PULSE_END - 30 < get_time() < PULSE_END else plant.read_parameters(),
    )
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@use_virtual_time
async def test_slow_and_noisy_readback_voids_nothing():
    plant, rng = Plant(), random.Random(1)

    async def read_parameters():
        await asyncio.sleep(5)
        return {"setpoint": plant.writes[-1].value + rng.uniform(-0.1, 0.1)}

    harness = await start_round(plant, read_parameters=read_parameters)
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [None]
    assert harness.service.list_observations()[0].abort_reason is None


@pytest.mark.parametrize("has_crashed", [False, True])
@pytest.mark.parametrize(
    ("parameter", "amplitude"),
    [(Parameter(4096, 87380, 6291456), 1.0), (Parameter(LOW, NEUTRAL, HIGH), 1 / 32)],
)
@use_virtual_time
async def test_reading_of_the_push_never_proves_neutral(parameter, amplitude, has_crashed):
    plant = ConvertingPlant(lambda value: value if get_time() < 1450 else plant.writes[-1].value)
    plant.apply(Actuation({"setpoint": parameter.neutral}))
    harness = await start_round(plant, parameter, amplitude)
    await sleep_until(1460)
    assert plant.writes[-1].value < parameter.neutral
    if has_crashed:
        harness.agent.terminate()
        start_watchdog(harness, read_parameters=plant.read_parameters)
    await sleep_until(5000)
    assert harness.service.list_void_reasons() == []


@pytest.mark.parametrize("amplitude", [1.0, 0.6])
@pytest.mark.parametrize("hold_value", [NEUTRAL, 19.3, 17.9])
@pytest.mark.parametrize(
    "convert", [round, math.floor, lambda x: round(x * 2) / 2, lambda x: round(x / 0.7) * 0.7]
)
@use_virtual_time
async def test_rounding_actuator_completes_holds_and_reduced_pushes(convert, hold_value, amplitude):
    plant = ConvertingPlant(convert)
    plant.apply(Actuation({"setpoint": TUNED}))
    harness = await start_round(plant, amplitude=amplitude)
    harness.agent.set_hold_parameters({"setpoint": hold_value})
    harness.service.assign_round(round_id=2, hold=(3000, 3100))
    await sleep_until(3200)
    assert harness.service.list_void_reasons() == [None]
    assert [x.abort_reason for x in harness.service.list_observations()] == [None, None]
    assert plant.get_value_at(3050) == convert(hold_value)
    assert plant.get_value_at(HOLD_END + 100) == plant.writes[-1].value == convert(TUNED)


@pytest.mark.parametrize(("convert", "high"), [(round, 20.4), (math.floor, 20.9), (math.floor, 23.99)])
@use_virtual_time
async def test_extreme_between_two_steps_is_not_taken_for_a_clamp(convert, high):
    harness = await start_round(ConvertingPlant(convert), Parameter(LOW, NEUTRAL, high))
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [None]


@use_virtual_time
async def test_watchdog_proves_a_rounded_neutral():
    harness = await start_round(ConvertingPlant(round), Parameter(LOW, 19.3, HIGH))
    await sleep_until(PULSE_START + 50)
    harness.agent.terminate()
    start_watchdog(harness, read_parameters=harness.plant.read_parameters)
    await asyncio.sleep(10)
    assert harness.service.list_void_reasons() == [VoidReason.LEASE_EXPIRED]


@pytest.mark.parametrize(
    ("convert", "amplitude"),
    [
        (round, 1 / 64),
        *((partial(min, limit), 1.0) for limit in (20.4, 20.7, 21.0, 21.4)),
        (partial(max, 16.6), 1.0),
    ],
)
@use_virtual_time
async def test_push_that_vanishes_or_is_clamped_is_no_evidence(convert, amplitude):
    harness = await start_round(ConvertingPlant(convert), amplitude=amplitude)
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@pytest.mark.parametrize(
    ("step", "amplitude", "expected"),
    [
        (1, 0.6, "[18, 20, 18, 17, 18, 17]"),
        (0.1, 0.33, "[18.0, 19.3, 18.0, 17.4, 18.0, 17.0]"),
        (1, 0.1, "[18, 17]"),
    ],
)
@use_virtual_time
async def test_declared_step_rounds_pushes_toward_neutral(step, amplitude, expected):
    harness = await start_round(amplitude=amplitude, steps={"setpoint": step})
    await sleep_until(HOLD_END + 100)
    assert repr(harness.plant.list_values()) == expected


@use_virtual_time
async def test_ramp_of_an_integer_parameter_writes_integers():
    harness = await start_round(
        parameter=Parameter(LOW, NEUTRAL, HIGH, max_slew_rate=0.1), steps={"setpoint": 1}
    )
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [None]
    assert set(map(repr, harness.plant.list_values())) == set(map(repr, range(16, 23)))


@use_virtual_time
async def test_undeclared_integer_parameter_is_learned():
    def parse_integer(value):
        if not str(value).isdigit():
            raise WriteRejectedError(f"{value} is not an integer")
        return value

    plant = ConvertingPlant(parse_integer)
    plant.apply(Actuation({"setpoint": 17}))
    harness = await start_round(plant)
    for round_id in (2, 3, 4):
        start = 2000.0 * round_id
        harness.service.assign_round(
            [(start + 100, start + 200)], round_id=round_id, hold=(start, start + 300), amplitude=0.6
        )
    await sleep_until(9000)
    assert harness.service.list_void_reasons() == [None, *[VoidReason.ACTUATOR_ERROR] * 2, None]


@pytest.mark.parametrize("amplitude", [0.0, 0.5])
@use_virtual_time
async def test_replacement_stops_writing_against_a_running_controller(amplitude):
    harness = await start_round()
    await sleep_until(PULSE_START + 50)
    harness.agent.terminate()
    await harness.start_agent(
        read_parameters=lambda: {"setpoint": TUNED + amplitude * (1.5 + math.sin(get_time()))}
    )
    await sleep_until(5000)
    assert harness.plant.list_values(since=PULSE_END) == []
    assert harness.service.list_void_reasons() == [VoidReason.AGENT_RESTARTED]


@pytest.mark.parametrize("limit", [20.8, 21.0, 21.8])
@use_virtual_time
async def test_push_that_is_limited_by_more_than_the_declared_step_is_void(limit):
    plant = ConvertingPlant(partial(min, limit))
    plant.apply(Actuation({"setpoint": HIGH}))
    harness = await start_round(plant, steps={"setpoint": 0.1})
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@pytest.mark.parametrize(
    ("convert", "amplitude", "steps", "expected_fraction"),
    [
        (partial(min, 20.8), 1.0, {}, 0.7),  # It looks like a step of 2.8.
        (partial(min, 21.92), 1.0, {}, 0.98),  # It is within the tolerance.
        (partial(min, 19.2), 0.5, {}, 0.6),
        (round, 0.6, {}, 0.83),
        (float, 0.6, {"setpoint": 1}, 1.0),
        (float, 1.0, {}, 1.0),
    ],
)
@use_virtual_time
async def test_release_has_the_fraction_that_was_in_force(convert, amplitude, steps, expected_fraction):
    plant = ConvertingPlant(convert)
    plant.apply(Actuation({"setpoint": HIGH}))
    harness = await start_round(plant, amplitude=amplitude, steps=steps)
    await sleep_until(HOLD_END + 100)
    [release] = harness.service.list_messages(ReleaseLease)
    assert (release.void_reason, release.applied_fraction) == (None, expected_fraction)


@pytest.mark.parametrize(
    ("convert", "steps", "expected_value"),
    [(partial(min, 19.0), {}, 19.0), (float, {"setpoint": 4}, NEUTRAL)],
)
@use_virtual_time
async def test_release_of_a_diagnosis_has_the_values_that_were_in_force(convert, steps, expected_value):
    harness = Harness(plant=ConvertingPlant(convert))
    await harness.start_agent(read_parameters=harness.plant.read_parameters, steps=steps)
    await asyncio.sleep(1)
    pulse = Pulse(PULSE_START + SERVICE_OFFSET, PULSE_END + SERVICE_OFFSET, EXPLICIT_PROBE_INDEX)
    experiment = Experiment("1-0", LOOP.id, (pulse,), push_values=({"setpoint": 20.5},))
    hold = Hold(LOOP.id, HOLD_START + SERVICE_OFFSET, HOLD_END + SERVICE_OFFSET)
    harness.service.send_message(Assignment(1, hold, (experiment,), ()))
    await sleep_until(HOLD_END + 100)
    [release] = harness.service.list_messages(ReleaseLease)
    assert (release.void_reason, release.applied_values) == (None, ({"setpoint": expected_value},))


@use_virtual_time
async def test_rejected_writes_do_not_make_a_continuous_parameter_an_integer():
    def reject_during_outage(value):
        if value % 1 and get_time() < 5000:
            raise WriteRejectedError("the actuator is busy")
        return value

    harness = await start_round(ConvertingPlant(reject_during_outage), amplitude=0.6)
    for round_id in (2, 3):
        start = 2000.0 * round_id
        harness.service.assign_round(
            [(start + 100, start + 200)], round_id=round_id, hold=(start, start + 300), amplitude=0.6
        )
    await sleep_until(7000)
    assert harness.plant.get_value_at(6150) == pytest.approx(20.4)


@pytest.mark.parametrize("time", [HOLD_START + 20, PULSE_START + 50, PULSE_END - 2, 1502])
@use_virtual_time
async def test_second_writer_within_the_tolerance_of_an_exact_readback_leaves_no_evidence(time):
    harness = await start_round()
    await sleep_until(time)
    harness.plant.apply(Actuation({"setpoint": harness.plant.writes[-1].value - 0.01}))
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR if time < 1500 else None]
    assert not harness.service.list_messages(HoldProgress)
    [observation] = harness.service.list_observations()
    assert observation.end - SERVICE_OFFSET <= time


@pytest.mark.parametrize("has_other_writer", [False, True])
@use_virtual_time
async def test_rise_continues_after_a_pause_only_from_its_own_last_step(has_other_writer):
    parameter = replace(LOOP.parameters["setpoint"], max_slew_rate=0.2)
    harness = Harness(replace(LOOP, parameters={"setpoint": parameter}))
    plant, process = harness.plant, Process(asyncio.get_running_loop(), "tuner")
    process.start_service(harness.start_agent(read_parameters=plant.read_parameters))
    await asyncio.sleep(1)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 10)
    process.pause()
    if has_other_writer:
        plant.apply(Actuation({"setpoint": 19.0}))
    await asyncio.sleep(6)
    process.resume()
    await sleep_until(HOLD_END)
    values = plant.list_values(since=PULSE_START + 11)
    assert max(values) == (pytest.approx(18.4) if has_other_writer else HIGH)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR if has_other_writer else None]


async def start_pausable_round(loop=LOOP, plant=None, **options):
    harness, process = Harness(loop, plant=plant), Process(asyncio.get_running_loop(), "tuner")
    options = {"read_parameters": harness.plant.read_parameters, **options}
    process.start_service(harness.start_agent(**options))
    await asyncio.sleep(1)
    harness.service.assign_round(PULSES)
    return harness, process


@pytest.mark.parametrize(
    "end_hold",
    [
        lambda harness: harness.service.send_message(StopState(("stop-0",), 1)),
        lambda harness: harness.service.send_message(CancelRound(1)),
        lambda harness: harness.agent.abort_experiment(),
    ],
    ids=["stop", "cancellation", "veto"],
)
@use_virtual_time
async def test_aborted_hold_reports_no_time_after_its_last_readback(end_hold):
    harness = await start_round()
    await sleep_until(1540)
    harness.plant.apply(Actuation({"setpoint": 19.0}))
    await asyncio.sleep(1)
    end_hold(harness)
    await sleep_until(HOLD_END)
    [observation] = harness.service.list_observations()
    assert observation.abort_reason not in (None, VoidReason.ACTUATOR_ERROR)
    assert 1540 - 17 <= observation.end - SERVICE_OFFSET <= 1540


@pytest.mark.parametrize("has_other_writer", [False, True])
@pytest.mark.parametrize("lead_seconds", [4, 0.5])
@pytest.mark.parametrize("edge_time", [PULSE_START, PULSE_END, *PULSES[1]])
@use_virtual_time
async def test_edge_after_a_pause_waits_for_a_readback(edge_time, lead_seconds, has_other_writer):
    harness, process = await start_pausable_round()
    await sleep_until(edge_time - lead_seconds)
    process.pause()
    if has_other_writer:
        harness.plant.apply(Actuation({"setpoint": 19.0}))
    await sleep_until(edge_time + 3)
    process.resume()
    await sleep_until(HOLD_END)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR if has_other_writer else None]


@use_virtual_time
async def test_rise_after_a_late_grant_waits_for_a_readback():
    harness = await start_round()
    harness.service.busy_until = PULSE_START + 1
    await sleep_until(PULSE_START - 0.5)
    harness.plant.apply(Actuation({"setpoint": 19.0}))
    await sleep_until(HOLD_END)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@pytest.mark.parametrize("delay_seconds", [1, 60])
@use_virtual_time
async def test_hold_that_ends_during_a_pause_reports_no_time_after_its_last_readback(delay_seconds):
    harness, process = await start_pausable_round()
    await sleep_until(HOLD_END - 30)
    process.pause()
    harness.plant.apply(Actuation({"setpoint": 19.0}))
    await sleep_until(HOLD_END + delay_seconds)
    process.resume()
    await asyncio.sleep(100)
    assert harness.service.list_observations()[0].end - SERVICE_OFFSET <= HOLD_END - 30


@pytest.mark.parametrize("has_other_writer", [False, True])
@pytest.mark.parametrize("phase_end", [PULSE_START, PULSE_END, HOLD_END])
@use_virtual_time
async def test_failed_final_readback_of_a_phase_is_repeated(phase_end, has_other_writer):
    plant = Plant()
    harness = await start_round(
        plant, read_parameters=lambda: {} if -4 < get_time() - phase_end < 1 else plant.read_parameters()
    )
    await sleep_until(phase_end - 3)
    if has_other_writer:
        plant.apply(Actuation({"setpoint": 19.0}))
    await sleep_until(HOLD_END + 100)
    [observation] = harness.service.list_observations()
    if has_other_writer:
        assert observation.end - SERVICE_OFFSET <= phase_end - 3
    else:
        assert (observation.end - SERVICE_OFFSET, harness.service.list_void_reasons()) == (HOLD_END, [None])


@use_virtual_time
async def test_ramp_repeats_a_readback_that_a_pause_has_outdated():
    plant, parameter = Plant(), replace(LOOP.parameters["setpoint"], max_slew_rate=0.2)

    async def read_parameters():
        values = plant.read_parameters()
        await asyncio.sleep(0.5)
        return values

    loop = replace(LOOP, parameters={"setpoint": parameter})
    _, process = await start_pausable_round(loop, plant, read_parameters=read_parameters)
    await sleep_until(PULSE_END + 0.25)
    process.pause()
    plant.apply(Actuation({"setpoint": LOW}))
    await asyncio.sleep(30)
    process.resume()
    await sleep_until(HOLD_END)
    assert plant.list_values(since=PULSE_END)[:2] == pytest.approx([LOW, LOW + 0.6])


@pytest.mark.parametrize("edge_time", [PULSE_START, PULSE_END])
@use_virtual_time
async def test_pause_during_a_readback_does_not_extend_its_validity(edge_time):
    plant, final_read_started = Plant(), asyncio.Event()

    async def read_parameters():
        values = plant.read_parameters()
        if get_time() > edge_time - 2:
            final_read_started.set()
        await asyncio.sleep(0.2)
        return values

    harness, process = await start_pausable_round(plant=plant, read_parameters=read_parameters)
    await final_read_started.wait()
    process.pause()
    plant.apply(Actuation({"setpoint": 19.0}))
    await sleep_until(edge_time + 5)
    process.resume()
    await sleep_until(HOLD_END)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@pytest.mark.parametrize("seed", range(20))
@use_virtual_time
async def test_readback_with_varying_latency_voids_nothing(seed):
    plant, rng = Plant(), random.Random(seed)

    async def read_parameters():
        await asyncio.sleep(rng.uniform(0, 6))
        return plant.read_parameters()

    harness = await start_round(plant, read_parameters=read_parameters)
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [None]
    assert harness.service.list_observations()[0].abort_reason is None
