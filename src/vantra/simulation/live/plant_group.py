"""An observer's connections to all plant processes of a run."""

import asyncio
import math
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from vantra.clock import MonotonicClock
from vantra.simulation.live import messages
from vantra.simulation.live.child import (
    INITIAL_MEASUREMENT_COUNT,
    PEER_START_TIMEOUT_SECONDS,
    synchronize_clock,
)
from vantra.simulation.live.messages import Address, PlantStatus, Request
from vantra.simulation.live.plant_clock import PlantClock
from vantra.simulation.live.rpc import ClientConnection, ReplyT
from vantra.simulation.run_record import ActuationRow, Mode, WaitRow
from vantra.simulation.scenario import Unavailability


class PlantGroup:
    def __init__(self, connections: list[ClientConnection], speed: float) -> None:
        self.speed = speed
        self._connections = connections

    @classmethod
    async def connect(cls, address: Address, timeout_seconds: float = PEER_START_TIMEOUT_SECONDS) -> Self:
        """Connect to the plant process at `address` and to all its peers."""
        connection = await ClientConnection.connect(address, timeout_seconds)
        try:
            status = await connection.send_request(messages.GetStatus(), PlantStatus)
        finally:
            connection.close()
        connections = [await ClientConnection.connect(peer, timeout_seconds) for peer in status.addresses]
        return cls(connections, status.speed)

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    async def fetch_statuses(self) -> list[PlantStatus]:
        return await self._broadcast_request(messages.GetStatus(), PlantStatus)

    async def fetch_host_reports(self) -> list[messages.HostReport]:
        return [report for status in await self.fetch_statuses() for report in status.hosts]

    async def list_loops(self, mode: Mode) -> list[str]:
        replies = await self._broadcast_request(messages.ListLoops(mode), messages.LoopIds)
        return [loop_id for reply in replies for loop_id in reply.loops]

    async def list_unavailable_loops(self, reason: Unavailability) -> list[str]:
        statuses = await self.fetch_statuses()
        return [x for status in statuses for x, value in status.unavailable_loops.items() if value == reason]

    async def create_clock(self) -> PlantClock:
        clock = PlantClock(MonotonicClock(self.speed), -math.inf)
        await synchronize_clock(clock, self._connections[0], INITIAL_MEASUREMENT_COUNT)
        return clock

    async def start_tuner(self, loop_id: str) -> None:
        await self._broadcast_request(messages.StartTuner(loop_id), messages.Results)

    async def end_tuner(self, loop_id: str) -> None:
        """Return when the loop is absent."""
        await self._broadcast_request(messages.EndTuner(loop_id), messages.Results)

    async def fetch_waits(self, start_time: float) -> list[WaitRow]:
        """Return the rows of all shards, with times from `start_time`."""
        rows: list[WaitRow] = []
        for connection in self._connections:
            first = len(rows)
            while page := (
                await connection.send_request(messages.ReadWaits(len(rows) - first), messages.Waits)
            ).rows:
                rows += (WaitRow(x.start - start_time, x.end - start_time, x.loop) for x in page)
        return rows

    async def save_actuations(self, path: Path, start_time: float = 0.0) -> None:
        """Concatenate the shards' logs, with times from `start_time`. Each loop's rows are in time order."""
        decoder, encoder = msgspec.json.Decoder(ActuationRow), msgspec.json.Encoder()
        with path.open("wb") as file:
            for connection in self._connections:
                offset = 0
                while True:
                    chunk = await connection.send_request(
                        messages.ReadActuationLog(offset), messages.LogChunk
                    )
                    if not chunk.data:
                        break
                    lines = chunk.data[: chunk.data.rindex(b"\n") + 1]
                    rows = [replace(x, time=x.time - start_time) for x in decoder.decode_lines(lines)]
                    file.write(encoder.encode_lines(rows))
                    offset += len(lines)

    async def _broadcast_request(self, request: Request, reply_type: type[ReplyT]) -> list[ReplyT]:
        return await asyncio.gather(*(c.send_request(request, reply_type) for c in self._connections))
