"""An agent's access to the plant, with the failures of a real actuator's API."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Mapping
from typing import Literal

import msgspec

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.simulation.plant import Plant
from vantra.simulation.virtual.event_loop import VirtualEventLoop

# Every write takes effect within this time of its call, or never.
MAX_APPLY_SECONDS = 40.0
MAX_READBACK_SECONDS = 15.0  # Of a slow one: a default trial, which is twice what an agent allows.

WriteFault = Literal["reject", "fail", "hang", "late"]
ReadFault = Literal["fail", "hang", "nan"]
ReadbackFault = Literal["fail", "hang", "slow"]


class AppliedWrite(msgspec.Struct, frozen=True):
    """A write of an agent or a watchdog, as the plant saw it."""

    time: float
    loop: str
    previous_values: dict[str, float]
    actuation: Actuation
    is_delayed: bool


class PlantClient:
    def __init__(self, plant: Plant, loop_id: str, event_loop: VirtualEventLoop, rng: random.Random) -> None:
        self.write_fault: WriteFault | None = None
        self.read_fault: ReadFault | None = None
        self.readback_fault: ReadbackFault | None = None
        self.write_listeners: list[Callable[[AppliedWrite], object]] = []
        self.change_listeners: list[Callable[[], object]] = []  # Also called for another writer.
        self.read_listeners: list[Callable[[str, dict[str, float | None]], object]] = []
        self.call_count = 0  # Of `apply`, plus the writes that took effect.
        self._plant = plant
        self._loop_id = loop_id
        self._event_loop = event_loop
        self._rng = rng

    def read_parameters(self) -> dict[str, float]:
        return self._plant.read_parameters(self._loop_id, self._event_loop.now)

    def read_back(self) -> dict[str, float] | asyncio.Future[dict[str, float]]:
        """The agent's `read_parameters`. A slow call returns the values from its start."""
        if self.readback_fault is None:
            return self.read_parameters()
        if self.readback_fault == "fail":
            raise ConnectionError("the simulated actuator is unreachable")
        result: asyncio.Future[dict[str, float]] = self._event_loop.create_future()
        if self.readback_fault == "slow":
            values, delay = self.read_parameters(), MAX_READBACK_SECONDS * self._rng.random() ** 3
            self._event_loop.root.schedule_call(
                delay, lambda: None if result.done() else result.set_result(values)
            )
        return result

    def read_channels(self) -> dict[str, float | None] | asyncio.Future[dict[str, float | None]]:
        readings = self._plant.read_channels(self._loop_id, self._event_loop.now)
        if self.read_fault:
            readings = dict.fromkeys(readings, float("nan"))
        for listener in self.read_listeners:
            listener(self._loop_id, readings)
        if self.read_fault == "fail":
            raise ConnectionError("the simulated sensor is unreachable")
        return self._event_loop.create_future() if self.read_fault == "hang" else readings

    def apply(self, actuation: Actuation) -> asyncio.Future[None] | None:
        """A call that fails or hangs may still take effect later. A late one returns when it does."""
        self.call_count += 1
        fault = self.write_fault
        if fault is None:
            self._write_values(actuation, is_delayed=False)
            return None
        if fault == "reject":
            raise WriteRejectedError("the simulated actuator is busy")
        result: asyncio.Future[None] = self._event_loop.create_future()
        if fault == "late" or self._rng.random() < 0.5:
            delay = MAX_APPLY_SECONDS * 0.95 * self._rng.random() ** 2
            self._event_loop.root.schedule_call(
                delay, self._finish_write, actuation, result if fault == "late" else None
            )
        if fault == "fail":
            raise TimeoutError("the simulated actuator did not answer")
        return result

    def overwrite_parameters(self, values: Mapping[str, float]) -> None:
        """Write without a fault or a record, as a controller that is neither the tuner nor the agent."""
        self._plant.write_parameters(self._loop_id, values, self._event_loop.now)
        self.call_count += 1
        for listener in self.change_listeners:
            listener()

    def _finish_write(self, actuation: Actuation, result: asyncio.Future[None] | None) -> None:
        if result is None or result.done():
            with contextlib.suppress(WriteRejectedError):
                self._write_values(actuation)
            return
        try:
            self._write_values(actuation)
        except WriteRejectedError as error:
            result.set_exception(error)
        else:
            result.set_result(None)

    def _write_values(self, actuation: Actuation, is_delayed: bool = True) -> None:
        now, previous_values = self._event_loop.now, self.read_parameters()
        self.overwrite_parameters(actuation)
        for listener in self.write_listeners:
            listener(AppliedWrite(now, self._loop_id, previous_values, actuation, is_delayed))
