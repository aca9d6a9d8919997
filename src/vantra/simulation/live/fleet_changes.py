"""A real cluster and live tuners, as the simulated operator uses them."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.clock import Clock, sleep_for
from vantra.fleet.edits import FleetEdit
from vantra.fleet.model import Fleet, Loop
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.views import FleetUpdate
from vantra.simulation.fleet_editor import RELEASE_REASON
from vantra.simulation.live.plant_group import PlantGroup

# Real seconds.
RETRY_SECONDS = 0.25
UNAVAILABILITY_TIMEOUT_SECONDS = 300.0

FAULT_POLL_PLANT_SECONDS = 5.0
MAX_SINGLE_READ_COUNT = 200  # More loops are read as a whole fleet, which has 80 MB at 150,000 loops.


async def retry_request(send_request: Callable[[], Awaitable[Any]]) -> Any:
    """Repeat the request while no node answers, as during an election, or while its outcome is unknown."""
    deadline = asyncio.get_running_loop().time() + UNAVAILABILITY_TIMEOUT_SECONDS
    while True:
        try:
            return await send_request()
        except ApiError as error:
            if error.status not in (0, 503) or asyncio.get_running_loop().time() > deadline:
                raise
        await asyncio.sleep(RETRY_SECONDS)


class LiveFleetService:
    """Implements `FleetService`."""

    def __init__(self, client: ApiClient) -> None:
        self._client = client

    async def edit_fleet(self, edit: FleetEdit) -> FleetUpdate:
        try:
            update = await retry_request(lambda: self._client.patch("/v1/fleet", edit))
        except ApiError as error:
            if error.code == "conflict":
                raise ConflictError(str(error)) from None
            raise
        return msgspec.convert(update, FleetUpdate)

    async def fetch_fleet(self) -> Fleet:
        return msgspec.convert(await retry_request(lambda: self._client.get("/v1/fleet")), Fleet)

    async def fetch_loops(self, loop_ids: Collection[str]) -> Iterable[Loop]:
        if len(loop_ids) > MAX_SINGLE_READ_COUNT:
            return (await self.fetch_fleet()).loops
        loops = []
        for loop_id in loop_ids:
            try:
                reply = await retry_request(partial(self._client.get, "/v1/loop", id=loop_id))
                loops.append(msgspec.convert(reply["loop"], Loop))
            except ApiError as error:
                if error.status != 404:
                    raise
        return loops

    async def release_quarantines(self, loop_ids: set[str]) -> set[str]:
        quarantines = await retry_request(lambda: self._client.get("/v1/quarantines"))
        released_ids = {quarantine["loop"] for quarantine in quarantines} & loop_ids
        for loop_id in released_ids:
            with suppress(ApiError):  # A quarantine that remains is listed again at the next call.
                await self._client.post(
                    "/v1/quarantines/release", {"loop": loop_id, "reason": RELEASE_REASON}
                )
        return released_ids


class LiveTuners:
    """Implements `Tuners`. `has_fault` takes a loop's id."""

    def __init__(self, plants: PlantGroup, clock: Clock, has_fault: Callable[[str], bool]) -> None:
        self._plants = plants
        self._clock = clock
        self._has_fault = has_fault

    async def start_tuner(self, loop_id: str) -> None:
        await self._plants.start_tuner(loop_id)

    async def end_tuner(self, loop_id: str) -> None:
        while self._has_fault(loop_id):
            await sleep_for(self._clock, FAULT_POLL_PLANT_SECONDS)
        await self._plants.end_tuner(loop_id)
