"""Tests a loop's wiring. It never calls `apply`, and may run beside the loop's agent."""

import asyncio
import inspect
import math
import tempfile
from collections.abc import Callable, Iterator, Mapping
from typing import Any, Literal, NamedTuple

from vantra.agent.actuation import WriteRejectedError
from vantra.agent.callbacks import convert_readings
from vantra.agent.context import CallKind, Context
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.hold import find_hold_problem
from vantra.agent.limits import LoopConfiguration, OwnerLimits, Values
from vantra.agent.marker import MarkerStorage
from vantra.agent.sampling import Sample, list_violations
from vantra.agent.session import open_passive_session
from vantra.agent.transport import Connector
from vantra.agent.websocket import WebSocketConnector
from vantra.fleet.model import Loop, Settings
from vantra.protocol.messages import Welcome


class CheckResult(NamedTuple):
    status: Literal["ok", "warning", "error"]
    subject: str
    detail: str


async def check_wiring(
    loop_id: str,
    callbacks: Mapping[CallKind, Callable[..., Any]],
    limits: OwnerLimits,
    storage: MarkerStorage,
    connector: Connector,
    validate_write: Callable[[Values], None] | None = None,
) -> list[CheckResult]:
    """`validate_write` raises `WriteRejectedError` for values that `apply` cannot send."""
    welcome, results = await _check_endpoints(loop_id, connector)
    loop, settings = (welcome.loop, welcome.settings) if welcome else (Loop(loop_id, ()), Settings())
    context = Context(LoopConfiguration(loop, settings, limits), frozenset(callbacks), speed=1.0)
    if isinstance(storage, FileMarkerStorage):
        results.append(_check_state_directory(storage))
    for kind in (CallKind.READ, CallKind.READ_PARAMETERS, CallKind.CAN_PARTICIPATE):
        if kind in callbacks:
            results += await _check_callback(context, kind, callbacks[kind])
    if welcome and context.configuration.max_hold_seconds < loop.get_max_hold_seconds(settings):
        detail = (
            "is below the fleet's, from which the detector derives its lag bound; set it in the fleet too"
        )
        results.append(CheckResult("warning", "max_hold_seconds", detail))
    if loop.parameters:
        results += _check_actuator(context)
        try:
            if validate_write:
                validate_write(loop.get_neutral_values())
        except WriteRejectedError as error:
            results.append(CheckResult("error", CallKind.APPLY, str(error)))
    return results


async def _check_endpoints(loop_id: str, connector: Connector) -> tuple[Welcome | None, list[CheckResult]]:
    welcome = None
    errors = []
    connectors = connector.split_by_endpoint() if isinstance(connector, WebSocketConnector) else [connector]
    endpoint_count = len(connectors)
    for endpoint_connector in connectors:
        try:
            async with open_passive_session(endpoint_connector, loop_id) as (_, welcome):
                pass
        except OSError as error:
            errors.append(str(error) or "a coordinator did not answer")
        finally:
            await endpoint_connector.close()
    results = [
        CheckResult("warning" if welcome else "error", "connection", text) for text in dict.fromkeys(errors)
    ]
    if welcome:
        detail = f"{endpoint_count - len(errors)} of {endpoint_count} endpoints accept loop {loop_id!r}"
        results.append(CheckResult("ok", "connection", detail))
    return welcome, results


def _check_state_directory(storage: FileMarkerStorage) -> CheckResult:
    # Nothing is created, because the check may run as another user than the agent.
    try:
        directory = next(path for path in (storage.directory, *storage.directory.parents) if path.exists())
        tempfile.TemporaryFile(dir=directory).close()
        is_locked, marker = storage.is_locked(), storage.load_marker()
    except OSError as error:
        return CheckResult("error", "state_directory", f"{storage.directory}: {error}")
    if marker and marker.push and not is_locked:
        detail = f"a push under token {marker.push.token} may be in force; start the agent or its watchdog"
        return CheckResult("error", "state_directory", detail)
    state = "an agent is running" if is_locked else "no agent is running"
    return CheckResult("ok", "state_directory", f"{storage.directory} is writable; {state}")


async def _check_callback(context: Context, kind: CallKind, callback: Callable[[], Any]) -> list[CheckResult]:
    loop = context.configuration.loop
    timeout = asyncio.timeout(context.call_timeout_seconds)
    try:
        async with timeout:
            result = callback()
            result = await result if inspect.isawaitable(result) else result
        if kind is CallKind.CAN_PARTICIPATE:
            return [CheckResult("ok" if result else "warning", kind, f"returned {result!r}")]
        values = convert_readings(result)
    except Exception as error:
        if timeout.expired():
            return [CheckResult("error", kind, f"did not return within {context.call_timeout_seconds:g} s")]
        return [CheckResult("error", kind, f"raised {type(error).__name__}: {error}")]
    if kind is CallKind.READ and loop.channels:
        return list(_check_channels(loop, values))
    if kind is CallKind.READ_PARAMETERS and (missing := sorted(loop.parameters.keys() - values.keys())):
        return [CheckResult("error", kind, f"returned no finite value for {missing}")]
    return [CheckResult("ok", kind, f"returned {values!r}")]


def _check_channels(loop: Loop, values: Values) -> Iterator[CheckResult]:
    for channel in loop.channels:
        subject = f"channel {channel.id}"
        if channel.id not in values:
            yield CheckResult("error", subject, "read returned no finite value")
        elif list_violations((channel,), Sample(0.0, 0.0, values)):
            detail = f"{values[channel.id]:g} violates its guardrail (min={channel.min}, max={channel.max})"
            yield CheckResult("error", subject, detail)
        else:
            yield CheckResult("ok", subject, f"{values[channel.id]:g} {channel.unit}".strip())
    for name in sorted(values.keys() - {channel.id for channel in loop.channels}):
        yield CheckResult("warning", f"channel {name}", "is not in the fleet and is ignored")


def _check_actuator(context: Context) -> Iterator[CheckResult]:
    configuration, loop = context.configuration, context.configuration.loop
    neutral = loop.get_neutral_values()
    problem = find_hold_problem(context, neutral)
    yield CheckResult("error" if problem else "ok", "hold", problem or f"would apply {neutral!r}")
    for index in range(loop.probe_count):
        values = loop.compute_push_values(index)
        problem = configuration.owner_limits.find_violation(values)
        yield CheckResult(
            "error" if problem else "ok", f"probe {index}", problem or f"would apply {values!r}"
        )
    if configuration.owner_limits.ranges is None:
        yield CheckResult("warning", "limits", "not set, so the fleet's low and high are the only bounds")
    if configuration.max_apply_seconds == math.inf and not loop.fenced_actuator:
        detail = "not set, so an operator must release the quarantine after a push write that fails"
        yield CheckResult("warning", "max_apply_seconds", detail)
