"""What the plant, the network, an operator and a reader saw during one fault schedule."""

import asyncio
import contextlib
import dataclasses
import math
import random
from collections import defaultdict
from collections.abc import Awaitable

from vantra.coordinator.tasks import wait_for_event
from vantra.fleet.model import Loop
from vantra.protocol import messages
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment
from vantra.protocol.views import VerdictRow
from vantra.simulation.faults.round_overlaps import RoundOverlaps
from vantra.simulation.fleet_timeline import FleetTimeline
from vantra.simulation.run_record import ChangeRow, FaultRow
from vantra.simulation.virtual.actuator import AppliedWrite
from vantra.simulation.virtual.deployment import Deployment, export_verdicts
from vantra.simulation.virtual.loop_host import LoopHost
from vantra.store.fleets import FLEET_HEAD_KEY, FleetRepository
from vantra.store.interface import StoreError
from vantra.store.mirror import follow_prefix

READ_TIMEOUT_SECONDS = 10.0
IDLE_READ_INTERVAL_SECONDS = 300.0


@dataclasses.dataclass
class StopEpisode:
    id: str
    resources: tuple[str, ...]  # Empty for the whole fleet.
    requested_at: float
    acknowledged_at: float = math.inf
    cleared_at: float = math.inf  # When the operator first asked to clear it.
    reports: list[tuple[float, list[str]]] = dataclasses.field(default_factory=list)  # Unconfirmed loops.


@dataclasses.dataclass
class Grant:
    experiment: Experiment
    times: list[float] = dataclasses.field(default_factory=list)  # Of the grant and each renewal.
    # From when each reason can explain the end of a push: a revocation's send time, or always for a release.
    void_reasons: dict[VoidReason, float] = dataclasses.field(default_factory=dict)


class History:
    """Times are virtual time."""

    def __init__(self, deployment: Deployment) -> None:
        self.actuations = deployment.actuations
        self.faults: list[FaultRow] = []
        self.safety_faults: list[str] = []  # The kinds of those that took place.
        self.safety_violations: list[tuple[str, str]] = []  # Found during them: the check and a detail.
        self.has_timed_out = False  # A sweep or an automatic retest was unfinished at the deadline.
        # Duplicates of loops without read-back, from their start until a late first connection.
        self.undetectable_faults: list[FaultRow] = []
        self.clock_errors: dict[str, float] = defaultdict(float)  # Injected seconds, by host id.
        self.clock_steps: list[tuple[float, str, float]] = []  # Time, host id and seconds.
        self.writes: list[AppliedWrite] = []
        self.readings: dict[str, list[tuple[float, dict[str, float | None]]]] = defaultdict(list)
        self.grants: dict[tuple[str, int], Grant] = {}  # By sender and token.
        self.stops: list[StopEpisode] = []
        self.map_reads: list[list[VerdictRow]] = []  # Each read started after the previous one ended.
        self.map_read_spans: list[tuple[float, float]] = []
        self.fleets = FleetTimeline(deployment.scenario.fleet)  # Constant unless `follow_fleet` runs.
        # Each requested change, with the loop as it requested it.
        self.fleet_changes: list[tuple[ChangeRow, Loop | None]] = []
        self.change_steps: list[str] = []  # The step of the protocol at which each was requested.
        self.restore_indexes: set[int] = set()  # Of the first map read after each restore.
        self.round_overlaps = RoundOverlaps()
        self._deployment = deployment
        self._experiments: dict[str, Experiment] = {}
        self._has_new_result = asyncio.Event()
        deployment.network.message_listeners.append(self._record_message)
        for host in deployment.loops.values():
            self.observe_host(host)

    def observe_host(self, host: LoopHost) -> None:
        host.plant_client.write_listeners.append(self.writes.append)
        host.plant_client.read_listeners.append(self._record_reading)

    async def follow_fleet(self) -> None:
        """Record each fleet at the time when the store puts it in force, until cancelled."""
        data, version = self._deployment.store.data, 0
        repository = FleetRepository(data)
        async for _ in follow_prefix(data, FLEET_HEAD_KEY):
            if (head := (await repository.load_head())[0]).version != version:
                version, record = head.version, await repository.load_version(head.version)
                self.fleets.append_fleet(self._deployment.event_loop.now, record.fleet)

    async def record_map_read(self, read: Awaitable[list[VerdictRow]]) -> None:
        start = self._deployment.event_loop.now
        self.map_reads.append(await read)
        self.map_read_spans.append((start, self._deployment.event_loop.now))

    async def read_maps(self, rng: random.Random) -> None:
        """Read the map until cancelled, whenever it may have changed, each time from a random node."""
        deployment = self._deployment
        while True:
            await wait_for_event(self._has_new_result, IDLE_READ_INTERVAL_SECONDS)
            self._has_new_result.clear()
            with contextlib.suppress(StoreError, TimeoutError):
                async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                    node = rng.choice(deployment.nodes)
                    await self.record_map_read(deployment.send_request(node, export_verdicts))

    def _record_reading(self, loop_id: str, readings: dict[str, float | None]) -> None:
        self.readings[loop_id].append((self._deployment.event_loop.now, readings))

    def _record_message(self, loop_id: str, message: messages.Message) -> None:
        match message:
            case messages.Assignment():
                self._experiments.update((experiment.id, experiment) for experiment in message.experiments)
            case messages.LeaseGranted(experiment_id, token):
                grant = self.grants.setdefault((loop_id, token), Grant(self._experiments[experiment_id]))
                grant.times.append(self._deployment.event_loop.now)
            case messages.ReleaseLease(
                _, int(token), void_reason=VoidReason() as reason
            ) | messages.RevokeLease(_, token, reason=reason):
                if (loop_id, token) in self.grants:
                    reasons = self.grants[loop_id, token].void_reasons
                    is_release = isinstance(message, messages.ReleaseLease)
                    time = -math.inf if is_release else self._deployment.event_loop.now
                    reasons[reason] = min(time, reasons.get(reason, time))
            case messages.ObservationProcessed():
                self._has_new_result.set()
