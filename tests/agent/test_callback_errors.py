"""No value, exception or hang of a callback stops the timer, the return to neutral or the connection."""

import asyncio
import itertools
import math
import threading
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.agent.equipment import TRIAL_SECONDS, EncodingStorage, Equipment, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    LOOP,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    TUNED,
    Plant,
    QueueConnection,
    get_time,
    sleep_until,
    start_harness,
    start_push,
    use_virtual_time,
)
from vantra import DatedReading, WriteRejectedError
from vantra.agent.callbacks import wrap_blocking_callback
from vantra.agent.machine import AgentMachine
from vantra.fleet.model import Channel
from vantra.protocol.messages import GuardrailViolation, Hello
from vantra.protocol.records import VoidReason

CHANNELS = (Channel("temperature", max=30),)


@use_virtual_time
async def test_violation_in_a_dated_reading_is_reported():
    def read():
        return {"temperature": DatedReading(31 if get_time() > 1200 else 20, get_time(), get_time())}

    harness = await start_harness(replace(LOOP, channels=CHANNELS), read=read)
    harness.service.assign_round(hold=None, neighbors=[(PULSE_START, PULSE_END)])
    await sleep_until(1200 + TRIAL_SECONDS + 1)
    assert [x.value for x in harness.service.list_messages(GuardrailViolation)] == [31]


@use_virtual_time
async def test_message_that_cannot_be_encoded_stops_neither_a_ramp_nor_other_messages(monkeypatch):
    def send_message(connection, message, send=QueueConnection.send):
        if isinstance(message, GuardrailViolation):
            raise TypeError("Encoding objects of this type is unsupported")
        send(connection, message)

    monkeypatch.setattr(QueueConnection, "send", send_message)
    plant = Plant()
    loop = create_ramping_loop(channels=CHANNELS)
    harness = await start_push(loop, plant=plant, read_parameters=plant.read_parameters)
    plant.temperature = 31
    await asyncio.sleep(TRIAL_SECONDS + 41)
    assert plant.get_value_at(get_time()) == NEUTRAL
    assert harness.service.list_void_reasons() == [VoidReason.GUARDRAIL]


@pytest.mark.parametrize("method_name", ["advance", "handle_message", "build_hello"])
@use_virtual_time
async def test_internal_error_stops_neither_the_timer_nor_the_connection(monkeypatch, method_name):
    method, errors = getattr(AgentMachine, method_name), []

    def fail_for_a_while(*arguments):
        if PULSE_START + 50 < get_time() < PULSE_START + 70:
            raise RuntimeError("an internal error")
        return method(*arguments)

    harness = await start_push()
    monkeypatch.setattr(AgentMachine, method_name, fail_for_a_while)
    monkeypatch.setattr(asyncio.get_running_loop(), "call_exception_handler", errors.append, raising=False)
    await asyncio.sleep(1)
    harness.service.connection.close()
    await sleep_until(HOLD_END + 30)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]
    assert errors and harness.agent.is_connected and harness.service.list_observations()


@pytest.mark.parametrize("number_type", [np.float64, np.float32, np.int64])
@use_virtual_time
async def test_numpy_timestamps_are_observed(number_type):
    def read():
        return {"temperature": DatedReading(*map(number_type, (20, get_time(), get_time(), 0)))}

    harness = await start_harness(read=read)
    harness.service.assign_round()
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_observations()[0].readings == {"temperature": [20.0] * 40}
    assert len(harness.service.list_messages(Hello)) == 1


@use_virtual_time
async def test_reading_without_a_finite_timestamp_is_missing():
    harness = await start_push(
        replace(LOOP, channels=CHANNELS),
        read=lambda: {"temperature": DatedReading(20, math.nan if get_time() > 1200 else 0, 0)},
    )
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [VoidReason.GUARDRAIL_STALE]


@pytest.mark.parametrize(
    "options",
    [
        {"max_hold_seconds": np.float64(1000)},
        {"max_apply_seconds": np.float32(5)},
        {"limits": {"setpoint": (np.float64(17.5), np.int64(22))}},
        {"steps": {"setpoint": np.int64(1)}},
        {"reports_trials": np.True_},
    ],
    ids=lambda options: next(iter(options)),
)
@use_virtual_time
async def test_numpy_arguments_are_converted(options):
    harness = await start_push(storage=EncodingStorage(), **options)
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [None]


async def test_blocking_callback_is_called_after_many_calls_have_hung():
    outage_end = threading.Event()
    callback = wrap_blocking_callback(lambda is_hung: outage_end.wait() if is_hung else "applied")
    try:
        hung_calls = [callback(True) for _ in range(40)]
        assert await callback(False) == "applied"
    finally:
        outage_end.set()
    await asyncio.gather(*hung_calls)


@use_virtual_time
async def test_hung_write_is_repeated_once_a_trial():
    plant, call_times = Plant(), []

    def apply(actuation):
        if not PULSE_END - 1 < get_time() < PULSE_END + 200:
            return plant.apply(actuation)
        call_times.append(get_time())
        return asyncio.Future()

    await start_push(plant=plant, apply=apply)
    await sleep_until(PULSE_END + 200 + TRIAL_SECONDS)
    assert plant.get_value_at(get_time()) == NEUTRAL
    assert max(b - a for a, b in itertools.pairwise(call_times)) < TRIAL_SECONDS + 0.1


@pytest.mark.parametrize("has_readback", [False, True])
@use_virtual_time
async def test_write_that_always_outlasts_its_timeout_still_proves_neutral(has_readback):
    plant = Equipment()
    harness = await start_push(plant=plant, read_parameters=plant.read_parameters if has_readback else None)
    plant.apply_seconds = 2.5 * TRIAL_SECONDS
    await sleep_until(PULSE_END + 10 * TRIAL_SECONDS)
    assert harness.service.list_void_reasons() == [VoidReason.LATE_PUSH]
    await sleep_until(HOLD_END + 600)
    assert plant.value == TUNED and plant.list_values(since=HOLD_END + 400) == []


async def test_callback_runs_although_an_exiting_interpreter_starts_no_thread(monkeypatch):
    callback = wrap_blocking_callback(lambda: "applied")
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("can't create new thread")))
    with pytest.raises(WriteRejectedError, match="cannot start a thread"):
        callback()
    monkeypatch.setattr(threading, "main_thread", lambda: Mock(is_alive=lambda: False))
    assert await callback() == "applied"
