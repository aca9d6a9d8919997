"""What an operator can do with investigations, on any node. The leader's runner carries it out."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from vantra.coordinator.audit import MAX_TEXT_LENGTH, AuditLog
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.maps.directory import resolve_name
from vantra.coordinator.maps.reader import MapReader
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.documents.errors import format_value
from vantra.fleet.topology import Topology
from vantra.investigation.cases import Case, build_case
from vantra.investigation.ranking import rank_neighbors
from vantra.investigation.report import list_candidates
from vantra.investigation.search import SearchState
from vantra.planning.sweeps.scope import get_loop
from vantra.protocol.investigations import (
    Investigation,
    InvestigationRequest,
    InvestigationState,
    ReceiverFindings,
)
from vantra.protocol.rounds import is_automatic
from vantra.protocol.sweeps import ConflictError
from vantra.store.interface import Delete, Store, StoreFullError
from vantra.store.investigations import RETAINED_COUNT, InvestigationRecord, InvestigationRepository
from vantra.store.priority_claims import PriorityClaim, get_claim_key
from vantra.store.sweeps import SweepRepository

MAX_ACTIVE_COUNT = 16
MAX_NEIGHBOR_COUNT = 2000
MAX_REQUESTED_SENDER_COUNT = 3


def validate_request(topology: Topology, request: InvestigationRequest) -> None:
    receiver = get_loop(topology, request.loop)
    if request.channel is not None and request.channel not in (x.id for x in receiver.channels):
        known_ids = ", ".join(x.id for x in receiver.channels) or "none"
        raise LookupError(
            f"channel {format_value(request.channel)} is not in loop {receiver.id!r}, which has: {known_ids}"
        )
    if len(request.senders) > MAX_REQUESTED_SENDER_COUNT:
        raise ValueError(f"senders may name {MAX_REQUESTED_SENDER_COUNT} loops, got {len(request.senders)}")
    for sender in request.senders:
        if sender == receiver.id or not get_loop(topology, sender).parameters:
            raise ValueError(f"senders has {sender!r}: a sender must be another loop, with parameters")
    if not receiver.channels:
        raise ValueError(f"loop {receiver.id!r} has no channel that could show a harm")
    if not (count := len(build_case(topology, request).senders)):
        raise ValueError(f"loop {receiver.id!r} has no neighbor with parameters: name a suspect in senders")
    if count > MAX_NEIGHBOR_COUNT:
        raise ValueError(f"loop {receiver.id!r} has {count} neighbors: the limit is {MAX_NEIGHBOR_COUNT}")


class InvestigationService:
    """Raises `ValueError` for invalid input, `LookupError` for an unknown id, and `ConflictError`."""

    def __init__(
        self,
        store: Store,
        fleets: FleetRegistry,
        maps: MapReader,
        presence: Presence,
        clock: ServiceClock,
        audit: AuditLog,
    ) -> None:
        self.repository = InvestigationRepository(store)
        self._store = store
        self._fleets = fleets
        self._maps = maps
        self._presence = presence
        self._clock = clock
        self._audit = audit

    async def start_investigation(self, request: InvestigationRequest, actor: str = "") -> Investigation:
        """If the same request is running, return that investigation."""
        topology = (await self._fleets.load_current()).topology
        validate_request(topology, request)
        control, _ = await SweepRepository(self._store).load_control()
        if request.loop in control.policy.excluded_loops:
            raise ConflictError(f"loop {request.loop!r} is in excluded_loops, so it cannot be held")
        case = await self.load_case(topology, request)
        ranking = list_candidates(case, SearchState(), rank_neighbors(case, []))
        detail = msgspec.json.encode(request).decode()[:MAX_TEXT_LENGTH]
        while True:
            last_id, guard = await self.repository.load_counter()
            active = {
                x: y
                for x, y in (await self.repository.load_active_receivers()).items()
                if not is_automatic(x)
            }
            for other_id in (x for x, receiver in active.items() if receiver == request.loop):
                other = await self.get_investigation(other_id)
                if other.request != request or other.state is not InvestigationState.RUNNING:
                    raise ConflictError(
                        f"investigation {other_id} of loop {request.loop!r} is {other.state}: "
                        "wait for it to finish, or cancel it"
                    )
                return other
            if not self._presence.is_online(request.loop):
                raise ConflictError(f"the agent of loop {request.loop!r} is not connected")
            if (
                len(active) >= MAX_ACTIVE_COUNT
                or min(active, default=last_id) <= last_id + 1 - RETAINED_COUNT
            ):
                raise ConflictError(
                    f"{len(active)} investigations are running: wait for number {min(active)}, or cancel it"
                )
            now, neighbor_count = self._clock.get_time(), len(case.senders)
            investigation = Investigation(
                last_id + 1,
                request,
                InvestigationState.RUNNING,
                now,
                actor,
                "Planning the first round.",
                neighbor_count=neighbor_count,
                ranking=ranking,
            )
            audit_put = self._audit.build_put(actor, "start_investigation", str(investigation.id), detail)
            if await self.repository.create_record(
                InvestigationRecord(investigation), PriorityClaim(case.list_resources()), [guard], audit_put
            ):
                return investigation

    async def cancel_investigation(self, investigation_id: int, actor: str = "") -> Investigation:
        """End its holds and pushes. Its ranking and findings stay."""
        investigation = await self.get_investigation(investigation_id)
        if investigation.state is InvestigationState.COMPLETED:
            raise ConflictError(f"investigation {investigation_id} is already completed")
        if investigation.state is InvestigationState.RUNNING:
            delete = Delete(get_claim_key(investigation_id))
            try:
                await self._store.commit(
                    [], [delete, self._audit.build_put(actor, "cancel_investigation", str(investigation_id))]
                )
            except StoreFullError:
                await self._store.commit([], [delete])
        return await self.get_investigation(investigation_id)

    async def get_investigation(self, investigation_id: int) -> Investigation:
        if not (loaded := await self.repository.load_record(investigation_id)):
            raise LookupError(
                f"investigation {investigation_id} is unknown: the last {RETAINED_COUNT} are kept"
            )
        return await self._add_cancellation(loaded[0].investigation)

    async def list_investigations(self, loop_id: str | None = None) -> list[Investigation]:
        """Return the retained investigations, of all loops or of one, newest first."""
        investigations = (x.investigation for x in await self.repository.list_records())
        return [await self._add_cancellation(x) for x in investigations if loop_id in (None, x.request.loop)]

    async def list_findings(
        self, loop_id: str | None = None, receiver: str | None = None, resource: str | None = None
    ) -> list[ReceiverFindings]:
        """Return the findings of the fleet's loops, or those in which `loop_id` takes part."""
        topology = (await self._fleets.load_current()).topology
        loops, resource = (
            topology.loops,
            resource and resolve_name("resource", resource, topology.resource_kinds),
        )
        loop_id, receiver = (x and resolve_name("loop", x, loops) for x in (loop_id, receiver))
        stored: Iterable[ReceiverFindings]
        if receiver is None:
            stored = await self.repository.list_findings()
        else:
            stored = filter(None, [await self.repository.load_findings(receiver)])
        result = []
        for entry in (
            x for x in stored if x.receiver in loops and resource in (None, *loops[x.receiver].resources)
        ):
            is_own = loop_id in (None, entry.receiver)
            findings = tuple(
                x
                for x in entry.findings
                if loops.keys() >= set(x.senders) and (is_own or loop_id in x.senders)
            )
            # Any neighbor may have a part in what is unexplained.
            shown = entry if is_own or receiver else ReceiverFindings(entry.receiver, entry.investigation_id)
            suspects = tuple(x for x in entry.suspects if is_own or x.sender == loop_id)
            if not (shown := replace(shown, findings=findings, suspects=suspects)).is_empty:
                result.append(shown)
        return result

    async def load_case(self, topology: Topology, request: InvestigationRequest) -> Case:
        case = build_case(topology, request)
        channel_ids, map_effects = {x.id for x in case.channels}, {}
        for verdict in (await self._maps.get_loop_couplings(request.loop)).incoming:
            harms = (x for x in verdict.effects if x.harmful is not False and x.channel in channel_ids)
            if harm := next(harms, None):
                map_effects[verdict.sender] = harm.channel, harm.effect
        return case._replace(map_effects=map_effects)

    async def _add_cancellation(self, investigation: Investigation) -> Investigation:
        if investigation.state.is_finished or await self._store.get(get_claim_key(investigation.id)):
            return investigation
        # The claim is also deleted when the investigation ends.
        loaded = await self.repository.load_record(investigation.id)
        if loaded and loaded[0].investigation.state.is_finished:
            return loaded[0].investigation
        return replace(
            investigation,
            state=InvestigationState.CANCELLING,
            detail="Its holds are ending.",
            next_update_at=None,
        )
