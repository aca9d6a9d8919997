"""A process that serves one shard of the plant.

A change of a sender's values is forwarded to the shards that own a coupled channel. An agent's write is
acknowledged only after they have it, so a slow shard delays a push visibly instead of hiding it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import BinaryIO

import msgspec

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.clock import MonotonicClock
from vantra.simulation.live import messages
from vantra.simulation.live.child import (
    INITIAL_MEASUREMENT_COUNT,
    PEER_START_TIMEOUT_SECONDS,
    LagMonitor,
    collect_new_garbage,
    run_child,
    synchronize_clock,
)
from vantra.simulation.live.messages import Address, Reply, Request, Results, Values
from vantra.simulation.live.plant_clock import PlantClock
from vantra.simulation.live.rpc import ClientConnection, ServerConnection
from vantra.simulation.live.sharding import Shard
from vantra.simulation.plant import Plant
from vantra.simulation.run_record import ActuationRow, Mode, WaitRow

MAINTENANCE_SECONDS = 0.1  # Real seconds between fence checks, log flushes and clock measurements.
WAITS_PER_REPLY = 10_000
LOG_CHUNK_BYTES = 1024**2


class PlantSettings(msgspec.Struct, frozen=True):
    shard: Shard
    shard_index: int
    addresses: list[Address]  # By shard index. Shard 0 has the reference clock.
    seed: int
    speed: float
    clock_offset: float
    actuation_log: str


class PlantServer:
    def __init__(self, settings: PlantSettings, actuation_log: BinaryIO) -> None:
        self._settings = settings
        self._actuation_log = actuation_log
        self._clock = PlantClock(MonotonicClock(settings.speed), settings.clock_offset)
        self._held_modes: dict[str, Mode] = {}
        self._waits: list[WaitRow] = []
        self._plant = Plant(
            settings.shard.scenario,
            settings.seed,
            loop_ids=settings.shard.loop_ids,
            on_actuation=self._record_actuation,
            on_change=self._queue_change,
        )
        self._lag_monitor = LagMonitor()
        self._peers: dict[int, ClientConnection] = {}
        self._changes: defaultdict[int, list[tuple[str, Values, float]]] = defaultdict(list)
        self._loop_ids = set(settings.shard.loop_ids)
        self._tuner_events: list[messages.TunerEvent] = []  # A host that restarts replays them.
        self._event_waiters: list[tuple[Request, Callable[[Reply], None]]] = []
        self._hosts: dict[str, messages.HostReport] = {}
        self._is_ready: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        settings = self._settings
        server = await asyncio.get_running_loop().create_server(
            lambda: ServerConnection(self._handle_request), *settings.addresses[settings.shard_index]
        )
        async with server:
            for index, address in enumerate(settings.addresses):
                if index != settings.shard_index:
                    self._peers[index] = await ClientConnection.connect(address, PEER_START_TIMEOUT_SECONDS)
            await self._synchronize_clock(INITIAL_MEASUREMENT_COUNT)
            collect_new_garbage()
            self._is_ready.set_result(None)
            await asyncio.gather(self._lag_monitor.run(), self._run_maintenance())

    async def _run_maintenance(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_SECONDS)
            self._plant.expire_pushes(self._clock.get_time())
            self._forward_changes()
            self._actuation_log.flush()
            collect_new_garbage()
            await self._synchronize_clock(1)

    async def _synchronize_clock(self, measurement_count: int) -> None:
        if reference := self._peers.get(0):
            await synchronize_clock(self._clock, reference, measurement_count)

    def _handle_request(self, request: Request, send_reply: Callable[[Reply], None]) -> None:
        if not self._is_ready.done():
            self._is_ready.add_done_callback(lambda _: self._handle_request(request, send_reply))
            return
        if isinstance(request, messages.TunerEvent) and request.loop in self._loop_ids:
            self._add_tuner_event(request)
        self._answer_request(request, send_reply)

    def _add_tuner_event(self, event: messages.TunerEvent) -> None:
        if isinstance(event, messages.StartTuner):
            self._plant.add_loop(event.loop, self._clock.get_time())
        elif isinstance(event, messages.RemoveLoop):
            self._plant.remove_loop(event.loop, self._clock.get_time())
        self._tuner_events.append(event)
        waiters, self._event_waiters = self._event_waiters, []
        for waiter in waiters:
            self._answer_request(*waiter)

    def _awaits_tuner_event(self, request: Request) -> bool:
        match request:
            case messages.EndTuner(loop_id):
                return loop_id in self._loop_ids and self._plant.get_mode(loop_id) != "absent"
            case messages.ReadTunerEvents(offset, min_count):
                return len(self._tuner_events) < offset + min_count
        return False

    def _answer_request(self, request: Request, send_reply: Callable[[Reply], None]) -> None:
        if self._awaits_tuner_event(request):
            self._event_waiters.append((request, send_reply))
            return
        reply = self._execute_request(request, self._clock.get_time())
        acknowledgments = self._forward_changes()
        if acknowledgments and isinstance(request, messages.WriteActuations):
            asyncio.gather(*acknowledgments).add_done_callback(
                lambda result: None if result.exception() else send_reply(reply)
            )
        else:
            send_reply(reply)

    def _execute_request(self, request: Request, now: float) -> Reply:
        plant, settings = self._plant, self._settings
        match request:
            case messages.ReadChannels(loop_ids):
                return Results([plant.read_channels(loop_id, now) for loop_id in loop_ids])
            case messages.WriteTrials(writes):
                for loop_id, values in writes:
                    plant.write_parameters(loop_id, values, now)
                return Results([None] * len(writes))
            case messages.RecordWaits(waits):
                self._waits += (WaitRow(now - seconds, now, loop_id) for loop_id, seconds in waits)
                return Results([None] * len(waits))
            case messages.ReadWaits(offset):
                return messages.Waits(self._waits[offset : offset + WAITS_PER_REPLY])
            case messages.ForwardChanges(changes):
                for change in changes:
                    plant.set_foreign_values(*change)
                return Results([])
            case messages.WriteActuations(agent_writes):
                return Results([self._apply_write(write, now) for write in agent_writes])
            case messages.ReadParameters(loop_ids):
                return Results([{**plant.read_parameters(loop_id, now)} for loop_id in loop_ids])
            case messages.HostReport():
                self._hosts[request.name] = request
                return Results([])
            case messages.StartTuner() | messages.EndTuner() | messages.RemoveLoop():
                return Results([])
            case messages.ReadTunerEvents(offset):
                return messages.TunerEvents(self._tuner_events[offset:])
            case messages.GetTime():
                return messages.Time(now)
            case messages.GetStatus():
                return messages.PlantStatus(
                    settings.addresses,
                    settings.speed,
                    len(settings.shard.loop_ids),
                    len(self._held_modes),
                    self._lag_monitor.lag_seconds,
                    list(self._hosts.values()),
                    settings.shard.scenario.plant.unavailable_loops,
                    bool(settings.shard.scenario.plant.changes),
                )
            case messages.ListLoops(mode):
                return messages.LoopIds([loop for loop, held in self._held_modes.items() if held == mode])
            case messages.ReadActuationLog(offset):
                self._actuation_log.flush()
                with Path(settings.actuation_log).open("rb") as file:
                    file.seek(offset)
                    return messages.LogChunk(file.read(LOG_CHUNK_BYTES))

    def _apply_write(self, write: messages.AgentWrite, now: float) -> str | None:
        """Return the reason if `write` is rejected."""
        if (delay := self._clock.local_clock.get_time() - write.local_deadline) > 0:
            return f"the write arrived {delay:.1f} s after max_apply_seconds"
        actuation = Actuation(write.values, write.token, write.deadline_seconds, write.revoked_token)
        try:
            self._plant.write_parameters(write.loop, actuation, now)
        except WriteRejectedError as error:
            return str(error)
        return None

    def _record_actuation(self, row: ActuationRow) -> None:
        self._actuation_log.write(msgspec.json.encode(row) + b"\n")
        if row.mode in ("hold", "push"):
            self._held_modes[row.loop] = row.mode
        else:
            self._held_modes.pop(row.loop, None)

    def _queue_change(self, loop_id: str, values: Mapping[str, float], time: float) -> None:
        for shard_index in self._settings.shard.subscribers.get(loop_id, ()):
            self._changes[shard_index].append((loop_id, dict(values), time))

    def _forward_changes(self) -> list[asyncio.Future[Results]]:
        acknowledgments = [
            self._peers[shard_index].send_request(messages.ForwardChanges(changes), Results)
            for shard_index, changes in self._changes.items()
        ]
        self._changes.clear()
        return acknowledgments


async def serve_plant(settings: PlantSettings) -> None:
    with Path(settings.actuation_log).open("wb") as actuation_log:
        await PlantServer(settings, actuation_log).run()


if __name__ == "__main__":
    run_child(PlantSettings, serve_plant)
