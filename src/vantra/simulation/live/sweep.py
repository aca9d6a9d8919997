"""Runs one sweep on a cluster with live plants, and saves its run record."""

import asyncio
import dataclasses
import math
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import msgspec

from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import Sweep, SweepStatus
from vantra.simulation.change_operator import ChangeOperator
from vantra.simulation.live.fleet_changes import LiveFleetService, LiveTuners, retry_request
from vantra.simulation.live.load import LoadError
from vantra.simulation.live.plant_group import PlantGroup
from vantra.simulation.run_record import (
    ACTUATIONS_FILE,
    CHANGES_FILE,
    FAULTS_FILE,
    VERDICTS_FILE,
    WAITS_FILE,
    ChangeRow,
    FaultRow,
    write_rows,
)
from vantra.simulation.scenario import Scenario

# Real seconds.
POLL_SECONDS = 0.5
POLL_DELAY_FACTOR = 10  # Of a request's duration, because listing a large fleet occupies a worker.
CONNECTION_TIMEOUT_SECONDS = 300.0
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
    """Only a run with fleet changes needs its `scenario`."""

    def __init__(self, client: ApiClient, plants: PlantGroup, scenario: Scenario | None = None) -> None:
        self._client = client
        self._plants = plants
        self._scenario = scenario if scenario and scenario.plant.changes else None
        self._sweep_id: int | None = None
        self._operator: ChangeOperator | None = None
        self._start_time = 0.0  # Of the run record, on the plant timeline.

    async def apply_initial_fleet(self) -> None:
        """Refuse to replace a fleet that has other loops than the scenario's."""
        if self._scenario is None:
            if any(status.has_changes for status in await self._plants.fetch_statuses()):
                raise LoadError("the plants' scenario has fleet changes, so --scenario must name it")
            return
        loop_ids = {loop.id for loop in (await LiveFleetService(self._client).fetch_fleet()).loops}
        if other_ids := loop_ids - {loop.id for loop in self._scenario.fleet.loops}:
            raise LoadError(f"the cluster's fleet has the loop {min(other_ids)!r}, which the scenario lacks")
        await self._client.put("/v1/fleet", self._scenario.build_initial_fleet())

    @asynccontextmanager
    async def apply_changes(
        self, directory: Path, has_fault: Callable[[str], bool] = lambda _: False
    ) -> AsyncIterator[None]:
        """Apply the changes until `save_record` is called in the block, and save their rows on exit.

        Starting the processes takes many plant minutes, so the record's time 0 is the start of the block.
        `has_fault` takes a loop's id.
        """
        if self._scenario is None:
            (directory / CHANGES_FILE).unlink(missing_ok=True)
            yield
            return
        clock = await self._plants.create_clock()
        service, tuners = LiveFleetService(self._client), LiveTuners(self._plants, clock, has_fault)
        self._start_time = clock.get_time()
        self._operator = ChangeOperator(self._scenario, service, tuners, clock, self._start_time)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._operator.run())
            yield
        write_rows(directory / CHANGES_FILE, self._operator.rows)

    def list_changes(self) -> list[ChangeRow]:
        return self._operator.rows if self._operator else []

    async def wait_for_agents(self) -> None:
        """Wait until every loop of the cluster's fleet is connected, except the scenario's offline loops."""
        expected_ids = await self._plants.list_unavailable_loops("offline")
        get_time, min_offline_count, deadline = asyncio.get_running_loop().time, math.inf, math.inf
        while True:
            requested_at = get_time()
            reply = await retry_request(lambda: self._client.get("/v1/loops/offline"))
            if not (offline_ids := set(reply).difference(expected_ids)):
                return
            if len(offline_ids) < min_offline_count:  # A large fleet takes longer, but makes progress.
                min_offline_count, deadline = len(offline_ids), get_time() + CONNECTION_TIMEOUT_SECONDS
            if get_time() > deadline:
                raise LoadError(
                    f"{len(offline_ids)} loops, such as {min(offline_ids)!r}, "
                    f"did not connect within {CONNECTION_TIMEOUT_SECONDS:g} s"
                )
            await asyncio.sleep(POLL_SECONDS + POLL_DELAY_FACTOR * (get_time() - requested_at))

    async def start_sweep(self) -> None:
        """Refuse a fleet with other loops than the simulated ones, since a sweep would move them."""
        loop_count = (await self._fetch_status()).loop_count
        simulated_count = sum(status.loop_count for status in await self._plants.fetch_statuses())
        if self._scenario:
            simulated_count -= len(self._scenario.plant.list_changed_loops("add"))
        if loop_count != simulated_count:
            raise LoadError(
                f"the cluster's fleet has {loop_count} loops, but the plants simulate {simulated_count}; "
                "apply the scenario's fleet.json to a test cluster"
            )
        if excluded_ids := await self._plants.list_unavailable_loops("excluded"):
            policy = await self._client.get("/v1/schedule")
            await self._client.put("/v1/schedule", policy | {"excluded_loops": excluded_ids})
        self._sweep_id = (await self._client.post("/v1/sweeps", {}))["id"]

    async def follow_sweep(self, report_progress: Callable[[LiveProgress], object]) -> LiveProgress:
        """Report the sweep of `start_sweep`, or else the cluster's current one, until it has finished."""
        while True:
            progress = await self._fetch_progress()
            report_progress(progress)
            if progress.sweep.state.is_finished:
                return progress
            await asyncio.sleep(POLL_SECONDS)

    async def save_record(self, directory: Path, faults: Sequence[FaultRow] = ()) -> None:
        """It turns the cluster's screening off, whose holds would start while the record is collected."""
        await retry_request(self._stop_screening)
        await self._wait_for_holds()
        if self._operator:
            await self._operator.stop()
            await self._wait_for_holds()
        directory.mkdir(parents=True, exist_ok=True)
        start = self._start_time
        await self._plants.save_actuations(directory / ACTUATIONS_FILE, start)
        write_rows(directory / WAITS_FILE, await self._plants.fetch_waits(start))
        write_rows(
            directory / FAULTS_FILE,
            (FaultRow(row.start - start, row.end - start, row.kind, row.target) for row in faults),
        )
        with (directory / VERDICTS_FILE).open("wb") as file:
            async for chunk in self._client.stream_body("/v1/export"):
                file.write(chunk)

    async def _stop_screening(self) -> None:
        if (policy := await self._client.get("/v1/schedule")).get("screen_receivers"):
            try:
                await self._client.put("/v1/schedule", policy | {"screen_receivers": False})
            except ApiError as error:
                if error.status != 403:  # A reader may record a sweep, but not change the policy.
                    raise

    async def _wait_for_holds(self) -> None:
        """Wait until no loop is held at the plant. The score reports those still held at the timeout."""
        with suppress(TimeoutError):
            async with asyncio.timeout(
                RESTORE_TIMEOUT_SECONDS + RESTORE_TIMEOUT_PLANT_SECONDS / self._plants.speed
            ):
                while any(status.held_count for status in await self._plants.fetch_statuses()):
                    if self._operator:
                        await self._cancel_automatic_sweep()
                    await asyncio.sleep(POLL_SECONDS)

    async def _cancel_automatic_sweep(self) -> None:
        """A changing fleet always has new pairs, so the record would never end."""
        sweep = (await self._fetch_status()).sweep
        if sweep and not sweep.state.is_finished:
            with suppress(ApiError):  # The caller repeats this while a loop is held.
                await self._client.post("/v1/sweeps/cancel", {"id": sweep.id})

    async def _fetch_progress(self) -> LiveProgress:
        status = await self._fetch_status()
        if status.sweep is None:
            raise LoadError("the cluster has no sweep")
        sweep = status.sweep
        if self._sweep_id not in (None, sweep.id):  # The service has started another one since.
            reply = await retry_request(lambda: self._client.get("/v1/sweep", id=self._sweep_id))
            sweep = msgspec.convert(reply, Sweep)
        plants = await self._plants.fetch_statuses()
        hosts = [host for plant in plants for host in plant.hosts]
        return LiveProgress(
            sweep,
            ((sweep.finished_at or status.time) - sweep.started_at) / 3600,
            sum(plant.held_count for plant in plants),
            sum(host.connected_count for host in hosts),
            max([plant.lag_seconds for plant in plants] + [host.lag_seconds for host in hosts]),
        )

    async def _fetch_status(self) -> SweepStatus:
        return msgspec.convert(await retry_request(lambda: self._client.get("/v1/status")), SweepStatus)
