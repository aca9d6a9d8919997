"""The handshake with agents, and the delivery of changes to their sessions."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable, Set

from msgspec.structs import replace

from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.presence import compute_process_id
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.safety.guardrails import has_guardrail
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.sessions.moves import RECONNECT_SECONDS, SessionMover
from vantra.coordinator.sessions.session import Session, SessionServices
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.validation import is_valid_identifier
from vantra.protocol.messages import (
    PROTOCOL_VERSION,
    AgentMessage,
    CoordinatorMessage,
    Hello,
    NotReady,
    Rebalance,
    Rejected,
)

logger = logging.getLogger(__name__)

MAX_INCARNATION_LENGTH = 128
MAX_HELLO_ROUNDS = 64
MAX_HELLO_ENDPOINTS = 1024
MAX_CONNECTIONS_PER_LOOP = 8
# Delivering a round yields to lease requests after this many sessions.
DELIVERY_BATCH_SIZE = 8
# All nodes deliver at once, so a large round is spread over this fraction of the time until its start.
DELIVERY_LEAD_FRACTION = 0.35
MAX_DELIVERY_SECONDS = 5.0  # Event-loop time.
# A rejected agent returns within 3.2 s, so a fleet that starts before its configuration would exceed the rate
# of handshakes and lock out the operators. Unknown loops above this rate wait on their connections instead.
REJECTIONS_PER_SECOND = 10
BURST_REJECTION_COUNT = 100


def _validate_hello(hello: Hello, authorized_loop: str | None) -> None:
    if hello.protocol_version != PROTOCOL_VERSION:
        raise InvalidMessageError(
            f"protocol_version must be {PROTOCOL_VERSION}, got {hello.protocol_version}"
        )
    if not is_valid_identifier(hello.loop):
        raise InvalidMessageError(f"loop={hello.loop[:130]!r} is not a valid loop id")
    if authorized_loop not in (None, hello.loop):
        raise InvalidMessageError(
            f"loop={hello.loop!r} does not match the credential of loop {authorized_loop!r}"
        )
    if hello.is_outdated:
        raise InvalidMessageError(
            f"the agent of loop={hello.loop!r} is older than release 0.4.0: upgrade its vantra package"
        )
    if not 0 < len(hello.incarnation) <= MAX_INCARNATION_LENGTH:
        raise InvalidMessageError(
            f"incarnation must have 1 to {MAX_INCARNATION_LENGTH} characters, got {len(hello.incarnation)}"
        )
    if (count := len(hello.endpoint_ids)) > MAX_HELLO_ENDPOINTS:
        raise InvalidMessageError(f"endpoint_ids may have {MAX_HELLO_ENDPOINTS} items, got {count}")
    if len(hello.round_ids) > MAX_HELLO_ROUNDS:
        raise InvalidMessageError(f"round_ids may have {MAX_HELLO_ROUNDS} items, got {len(hello.round_ids)}")


class AgentConnection:
    """What a transport drives: `handle_message` for each message, and `close` at the end."""

    def __init__(
        self,
        connections: "Connections",
        send: Callable[[CoordinatorMessage], None],
        close: Callable[[], None],
        authorized_loop: str | None,
    ) -> None:
        self.session: Session | None = None
        self._connections = connections
        self._send = send
        self._close_transport = close
        self._authorized_loop = authorized_loop
        self._is_closed = False

    def handle_message(self, message: AgentMessage) -> None:
        if self._is_closed:
            return
        try:
            if isinstance(message, Hello):
                self._handle_hello(message)
            elif self.session:  # Otherwise it overtook `Hello`, and the agent will repeat it.
                self.session.handle_message(message)
        except InvalidMessageError as error:
            self.reject(str(error))

    def send_message(self, message: CoordinatorMessage) -> None:
        if not self._is_closed:
            self._send(message)

    def reject(self, reason: str) -> None:
        logger.warning("Rejected an agent: %s", reason)
        self.send_message(Rejected(reason))
        self.disconnect()

    def disconnect(self) -> None:
        if not self._is_closed:
            self.close()
            self._close_transport()

    def close(self) -> None:
        """End the session. This never ends a lease."""
        if not self._is_closed:
            self._is_closed = True
            if self.session:
                self._connections.remove_session(self.session)
                self.session = None  # It refers back to this connection.

    def _handle_hello(self, hello: Hello) -> None:
        _validate_hello(hello, self._authorized_loop)
        if self.session is None:
            self._connections.add_session(self, hello)
        elif (hello.loop, hello.incarnation) != (self.session.hello.loop, self.session.hello.incarnation):
            raise InvalidMessageError(
                f"loop={hello.loop!r}, incarnation={hello.incarnation!r} differ from the first Hello"
            )
        else:
            self._connections.repeat_reply(self.session)


class Connections:
    def __init__(self, services: SessionServices, is_ready: Callable[[], bool]) -> None:
        self._services = services
        self._is_ready = is_ready
        self._connections: dict[Session, AgentConnection] = {}
        self._sessions_by_loop: dict[str, list[Session]] = {}
        self._moving_loops: set[str] = set()
        self._unknown_sessions: set[Session] = set()  # Those that wait for their loop to join the fleet.
        self._bucket_full_at = -math.inf  # Of the token bucket for rejections, in event-loop time.
        self._mover = SessionMover(services, self._connections, self._unknown_sessions, self._move_session)
        self._topology = services.plans.fleets.topology  # The last one that the sessions got.
        self._delivered_round_ids: set[int] = set()  # Of the rounds that are neither cancelled nor finished.
        services.plans.fleets.add_listener(self._apply_fleet)
        services.plans.feed.add_listener(self._start_delivery)
        services.stops.add_listener(self._notify_all_loops)
        services.leases.add_listener(self._notify_loop)
        services.quarantines.add_listener(self._notify_loop)

    @property
    def session_count(self) -> int:
        return len(self._connections) - len(self._unknown_sessions)

    def needs_round(self, resources: Set[str]) -> bool:
        """Return whether a round on `resources` concerns this worker's agents, or those that may come."""
        if self._services.router.serves_resources(resources):
            return True
        indexes = self._topology.senders_by_resource, self._topology.receivers_by_resource
        members = (index.get(resource, ()) for resource in resources for index in indexes)
        return not all(map(self._sessions_by_loop.keys().isdisjoint, members))

    def add_session(self, connection: AgentConnection, hello: Hello) -> None:
        if self._services.router.is_draining and self._is_ready():
            connection.disconnect()
            return
        session = connection.session = Session(hello, connection.send_message, self._services)
        self._connections[session] = connection
        sessions = self._sessions_by_loop.setdefault(hello.loop, [])
        sessions.append(session)
        if len(sessions) > MAX_CONNECTIONS_PER_LOOP:
            self._connections[sessions[0]].disconnect()
        if self._can_serve(session):
            self._configure_session(session)
        else:
            session.send_unacknowledged()
            connection.send_message(NotReady())

    def repeat_reply(self, session: Session) -> None:
        """Answer a repeated `Hello`. Each `NotReady` postpones the agent's next connection."""
        if session in self._unknown_sessions and self._is_ready():
            self._refuse_unknown_loop(session)
        else:
            session.send_unacknowledged()

    def remove_session(self, session: Session) -> None:
        session.close()
        self._unknown_sessions.discard(session)
        del self._connections[session]
        loop_id = session.hello.loop
        sessions = self._sessions_by_loop[loop_id]
        sessions.remove(session)
        self._publish_presence(loop_id)
        if not sessions:
            del self._sessions_by_loop[loop_id]

    def close_sessions(self) -> None:
        for connection in list(self._connections.values()):
            connection.disconnect()

    def refresh_sessions(self) -> None:
        """Apply a change of this node's readiness."""
        self._refresh_sessions(self._connections)

    def _apply_fleet(self) -> None:
        old, self._topology = self._topology, self._services.plans.fleets.topology
        if old.settings is not self._topology.settings or not old.loops:
            self.refresh_sessions()
        else:
            loop_ids = self._topology.list_changed_loops(old)
            self._refresh_sessions(x for loop_id in loop_ids for x in self._sessions_by_loop.get(loop_id, ()))

    def _refresh_sessions(self, sessions: Iterable[Session]) -> None:
        for session, connection in [(x, self._connections[x]) for x in sessions]:
            if self._can_serve(session) and not session.has_ended:
                self._configure_session(session)
            elif session.welcome and session.hello.keeps_stop_session:
                session.end_service()
                self._publish_presence(session.hello.loop)
            elif session.welcome or self._can_serve(session):  # The agent needs a new session.
                connection.disconnect()

    def _can_serve(self, session: Session) -> bool:
        """A lagging worker would delay a guardrail's alarms, while the senders on other workers push."""
        if self._services.election.quorum.is_lagging:
            loop = self._services.plans.fleets.topology.loops.get(session.hello.loop)
            if loop and has_guardrail(loop):
                return False
        return self._is_ready()

    def _configure_session(self, session: Session) -> None:
        topology, epoch = self._services.plans.topology, self._services.election.epoch
        if topology and epoch and (loop := topology.loops.get(session.hello.loop)):
            is_new = session.welcome is None
            self._unknown_sessions.discard(session)
            session.configure(loop, topology, epoch.id)
            if is_new:
                self._publish_presence(loop.id, has_guardrail(loop))
            self._mover.review_session(session)
        elif session not in self._unknown_sessions:
            session.cancel_rounds()
            self._refuse_unknown_loop(session)

    def _refuse_unknown_loop(self, session: Session) -> None:
        connection, now = self._connections[session], asyncio.get_running_loop().time()
        reason = f"loop={session.hello.loop!r} is not in the fleet"
        if not session.welcome:
            self._services.faults.record_unregistered_loop(session.hello.loop)
        full_at = max(self._bucket_full_at, now) + 1 / REJECTIONS_PER_SECOND
        if session.welcome or session.hello.is_watchdog:
            connection.reject(reason)
        elif full_at <= now + BURST_REJECTION_COUNT / REJECTIONS_PER_SECOND:
            self._bucket_full_at = full_at
            connection.reject(reason)
        else:
            self._unknown_sessions.add(session)
            connection.send_message(NotReady(rejection_reason=reason))

    def _publish_presence(self, loop_id: str, has_guardrail: bool = True) -> None:
        presence = self._services.presence
        sessions = self._sessions_by_loop.get(loop_id, ())
        if hellos := [x.hello for x in sessions if x.welcome and not x.hello.is_watchdog]:
            entry = replace(
                presence.get_local_presence(loop_id),
                reports_trials=hellos[-1].reports_trials,
                supports_diagnosis=hellos[-1].supports_diagnosis,
                ignores_preemption=not hellos[-1].accepts_preemption,
                max_hold_seconds=cap if (cap := hellos[-1].max_hold_seconds) and cap > 0 else None,
                process_ids=tuple(sorted({compute_process_id(hello.incarnation) for hello in hellos})),
            )
            presence.set_local_presence(loop_id, entry, has_guardrail=has_guardrail)
        elif loop_id not in self._moving_loops:
            self._services.leases.forget_sender(loop_id)
            presence.set_local_presence(loop_id, None)

    def _notify_loop(self, loop_id: str) -> None:
        for session in tuple(self._sessions_by_loop.get(loop_id, ())):
            session.send_unacknowledged()

    def _notify_all_loops(self) -> None:
        for session in list(self._connections):
            session.send_unacknowledged()

    def _start_delivery(self, active_round: ActiveRound) -> None:
        if not active_round.is_loaded:  # A session that it concerns would have loaded it.
            return
        index = active_round.index
        if active_round.is_closed.is_set():
            self._delivered_round_ids.discard(index.plan.id)
        elif index.plan.id in self._delivered_round_ids:
            # An experiment was cancelled, and its lease is revoked or denied. Loops may have left with it.
            for loop_id in active_round.preempted_loops:
                for session in list(self._sessions_by_loop.get(loop_id, ())):
                    session.update_round(index)
            return
        else:
            self._delivered_round_ids.add(index.plan.id)
        self._services.tasks.start_task(self._deliver_round(index))

    async def _deliver_round(self, index: RoundIndex) -> None:
        # Listing the affected loops of a large round would take longer than offering it to every session.
        is_large = len(index.holds) > len(self._sessions_by_loop)
        loop_ids = (
            self._sessions_by_loop if is_large else index.list_affected_loops(self._services.plans.topology)
        )
        sessions = [x for loop_id in loop_ids for x in self._sessions_by_loop.get(loop_id, ())]
        pause_seconds = self._compute_delivery_seconds(index) * DELIVERY_BATCH_SIZE / max(len(sessions), 1)
        for count, session in enumerate(sessions, start=1):
            if session in self._connections:
                session.update_round(index)
                if self._services.plans.get_round(index.plan.id) is None:
                    session.forget_round(index.plan.id)
            if count % DELIVERY_BATCH_SIZE == 0:
                await asyncio.sleep(pause_seconds)
        await self._mover.rebalance_sessions()

    def _compute_delivery_seconds(self, index: RoundIndex) -> float:
        clock = self._services.clock
        if len(index.holds) < LARGE_LOOP_COUNT or not self._services.plans.is_active(index.plan.id):
            return 0.0
        lead_seconds = max(0.0, index.plan.start - clock.get_time()) / clock.speed
        return min(DELIVERY_LEAD_FRACTION * lead_seconds, MAX_DELIVERY_SECONDS)

    def _move_session(self, session: Session, is_local: bool) -> None:
        """The loop stays present meanwhile, or the planner could leave it out of the next round."""
        loop_id, connection = session.hello.loop, self._connections[session]

        def finish_move() -> None:
            self._moving_loops.discard(loop_id)
            self._publish_presence(loop_id)

        self._moving_loops.add(loop_id)
        asyncio.get_running_loop().call_later(RECONNECT_SECONDS, finish_move)
        router = self._services.router
        build_route = router.build_local_route if is_local else router.build_route
        route = build_route(session.loop, session.hello) if session.loop else ()
        connection.send_message(Rebalance(route))
        connection.disconnect()
