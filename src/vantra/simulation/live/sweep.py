"""Runs one sweep on a cluster with live plants, and saves its run record."""

import asyncio
import dataclasses
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import Sweep, SweepStatus
from vantra.simulation.live.load import LoadError
from vantra.simulation.live.plant_group import PlantGroup
from vantra.simulation.run_record import ACTUATIONS_FILE, FAULTS_FILE, VERDICTS_FILE, FaultRow, write_rows

# Real seconds.
POLL_SECONDS = 0.5
CONNECTION_TIMEOUT_SECONDS = 300.0
UNAVAILABILITY_TIMEOUT_SECONDS = 300.0
RESTORE_TIMEOUT_SECONDS = 10.0

RESTORE_TIMEOUT_PLANT_SECONDS = 1800.0

# Without injected faults, only a late message or timer causes these.
DELAY_REASONS = (
    VoidReason.NOT_STARTED,
    VoidReason.LEASE_DENIED,
    VoidReason.LATE_GRANT,
    VoidReason.LEASE_EXPIRED,
    VoidReason.LATE_PUSH,
    VoidReason.ACTUATOR_ERROR,
    VoidReason.CLOCK_ERROR,
)


@dataclasses.dataclass(frozen=True)
class LiveProgress:
    sweep: Sweep
    plant_hours: float  # Since the sweep's start.
    held_count: int  # According to the plants.
    connected_count: int
    lag_seconds: float  # The longest recent event-loop delay of any plant or tuner process.

    @property
    def delayed_fraction(self) -> float:
        """The fraction of the finished rounds' experiments that were voided for being late."""
        progress = self.sweep.progress
        return sum(progress.voids.get(reason, 0) for reason in DELAY_REASONS) / max(
            1, progress.experiment_count
        )


class LiveSweep:
    def __init__(self, client: ApiClient, plants: PlantGroup) -> None:
        self._client = client
        self._plants = plants

    async def wait_for_agents(self) -> None:
        """Wait until every loop of the cluster's fleet is connected, except the scenario's offline loops."""
        expected_ids = await self._plants.list_unavailable_loops("offline")
        deadline = asyncio.get_running_loop().time() + CONNECTION_TIMEOUT_SECONDS
        while offline_ids := sorted(set(await self._client.get("/v1/loops/offline")) - set(expected_ids)):
            if asyncio.get_running_loop().time() > deadline:
                raise LoadError(
                    f"{len(offline_ids)} loops, such as {offline_ids[0]!r}, "
                    f"did not connect within {CONNECTION_TIMEOUT_SECONDS:g} s"
                )
            await asyncio.sleep(POLL_SECONDS)

    async def start_sweep(self) -> None:
        """Refuse a fleet with other loops than the simulated ones, since a sweep would move them."""
        loop_count = (await self._fetch_status()).loop_count
        simulated_count = sum(status.loop_count for status in await self._plants.fetch_statuses())
        if loop_count != simulated_count:
            raise LoadError(
                f"the cluster's fleet has {loop_count} loops, but the plants simulate {simulated_count}; "
                "apply the scenario's fleet.json to a test cluster"
            )
        if excluded_ids := await self._plants.list_unavailable_loops("excluded"):
            policy = await self._client.get("/v1/schedule")
            await self._client.put("/v1/schedule", policy | {"excluded_loops": excluded_ids})
        await self._client.post("/v1/sweeps", {})

    async def follow_sweep(self, report_progress: Callable[[LiveProgress], object]) -> LiveProgress:
        """Report the cluster's current sweep until it has finished."""
        while True:
            progress = await self._fetch_progress()
            report_progress(progress)
            if progress.sweep.state.is_finished:
                return progress
            await asyncio.sleep(POLL_SECONDS)

    async def save_record(self, directory: Path, faults: Sequence[FaultRow] = ()) -> None:
        await self._wait_for_holds()
        directory.mkdir(parents=True, exist_ok=True)
        await self._plants.save_actuations(directory / ACTUATIONS_FILE)
        write_rows(directory / FAULTS_FILE, faults)
        with (directory / VERDICTS_FILE).open("wb") as file:
            async for chunk in self._client.stream_body("/v1/export"):
                file.write(chunk)

    async def _wait_for_holds(self) -> None:
        """Wait until no loop is held at the plant. The score reports those still held at the timeout."""
        with suppress(TimeoutError):
            async with asyncio.timeout(
                RESTORE_TIMEOUT_SECONDS + RESTORE_TIMEOUT_PLANT_SECONDS / self._plants.speed
            ):
                while any(status.held_count for status in await self._plants.fetch_statuses()):
                    await asyncio.sleep(POLL_SECONDS)

    async def _fetch_progress(self) -> LiveProgress:
        status = await self._fetch_status()
        if status.sweep is None:
            raise LoadError("the cluster has no sweep")
        plants = await self._plants.fetch_statuses()
        hosts = [host for plant in plants for host in plant.hosts]
        return LiveProgress(
            status.sweep,
            ((status.sweep.finished_at or status.time) - status.sweep.started_at) / 3600,
            sum(plant.held_count for plant in plants),
            sum(host.connected_count for host in hosts),
            max([plant.lag_seconds for plant in plants] + [host.lag_seconds for host in hosts]),
        )

    async def _fetch_status(self) -> SweepStatus:
        """Retry while no node answers, as during an election."""
        deadline = asyncio.get_running_loop().time() + UNAVAILABILITY_TIMEOUT_SECONDS
        while True:
            try:
                return msgspec.convert(await self._client.get("/v1/status"), SweepStatus)
            except ApiError as error:
                if error.code != "unavailable" or asyncio.get_running_loop().time() > deadline:
                    raise
            await asyncio.sleep(POLL_SECONDS)
