"""Moves the sessions of resting loops: off a node that drains, to their own nodes, or off a busy worker."""

import asyncio
import math
from collections.abc import Callable, Collection

from vantra.coordinator.sessions.session import Session, SessionServices

# Agents stay where they are after a failover. So a worker above the first multiple of the mean moves
# sessions away until it is below the second.
MAX_LOAD_RATIO, TARGET_LOAD_RATIO = 1.15, 1.02
MIN_EXCESS_SESSIONS = 100
# Event-loop time: between two moves, between two searches for resting loops, and the longest move.
MOVE_INTERVAL_SECONDS = 0.04
MOVE_SEARCH_SECONDS = 1.0
RECONNECT_SECONDS = 3.0
# A younger session may have come from a failed node that still counts as live, and must not be sent back.
MIN_SESSION_HEARTBEATS = 30
# A search takes about 20 µs for each session, so this bounds it to 2% of the worker's time.
SEARCH_SECONDS_PER_SESSION = 0.001


class SessionMover:
    def __init__(
        self,
        services: SessionServices,
        sessions: Collection[Session],
        unknown_sessions: Collection[Session],
        move_session: Callable[[Session], None],
    ) -> None:
        """`sessions` are the worker's, the oldest first. `unknown_sessions` are those without a loop."""
        self._services = services
        self._sessions = sessions
        self._unknown_sessions = unknown_sessions
        self._move_session = move_session
        self._is_rebalancing = self._is_routing = self._has_new_routes = False
        self._misrouted_sessions: dict[Session, None] = {}
        services.router.add_listener(self._review_sessions)

    def review_session(self, session: Session) -> None:
        """Call it for a new session, and when its loop has changed."""
        session.update_route()
        if self._is_misrouted(session):
            self._misrouted_sessions[session] = None
            self._start_routing()

    async def rebalance_sessions(self) -> None:
        """Move the excess sessions that have no route. The newest go first: they came from a failed node."""
        mean = self._compute_mean_load()
        if self._is_rebalancing or self._count_sessions() <= max(
            MAX_LOAD_RATIO * mean, mean + MIN_EXCESS_SESSIONS
        ):
            return
        self._is_rebalancing = True
        try:
            while (excess_count := self._count_sessions() - TARGET_LOAD_RATIO * mean) >= 1:
                sessions = [x for x in self._sessions if x not in self._unknown_sessions and not x.is_routed]
                for session in sessions[::-1][: int(excess_count)]:
                    await self._move_if_resting(session)
                if not (sessions and self._services.plans.feed.rounds):
                    return
                await asyncio.sleep(MOVE_SEARCH_SECONDS)
                mean = max(mean, self._compute_mean_load())  # Agents that are slow to return lower it.
        finally:
            self._is_rebalancing = False

    def _review_sessions(self) -> None:
        if self._services.router.has_routes:
            self._has_new_routes = True
            self._start_routing()

    def _start_routing(self) -> None:
        if not self._is_routing:
            self._is_routing = True
            self._services.tasks.start_task(self._route_sessions())

    async def _route_sessions(self) -> None:
        try:
            while self._has_new_routes or self._misrouted_sessions:
                if self._has_new_routes:
                    self._has_new_routes = False
                    self._misrouted_sessions = dict.fromkeys(self._sessions)
                for session in list(self._misrouted_sessions):
                    session.update_route()
                    if session not in self._sessions or not self._is_misrouted(session):
                        del self._misrouted_sessions[session]
                        await asyncio.sleep(0)
                    elif self._services.router.is_draining or self._is_settled(session):
                        await self._move_if_resting(session)
                if count := len(self._misrouted_sessions):
                    await asyncio.sleep(max(MOVE_SEARCH_SECONDS, SEARCH_SECONDS_PER_SESSION * count))
        finally:
            self._is_routing = False

    def _is_misrouted(self, session: Session) -> bool:
        """A session that only delivers stops stays, and so does a watchdog's, which is short."""
        router, hello = self._services.router, session.hello
        if hello.is_watchdog or not (session.welcome or session in self._unknown_sessions):
            return False
        return router.is_draining or bool(session.loop and router.is_misrouted(session.loop, hello))

    def _is_settled(self, session: Session) -> bool:
        seconds = MIN_SESSION_HEARTBEATS * self._services.timing.heartbeat_seconds
        return asyncio.get_running_loop().time() - session.started_at >= seconds

    async def _move_if_resting(self, session: Session) -> None:
        if session in self._sessions and session.is_resting(RECONNECT_SECONDS):
            self._move_session(session)
            await asyncio.sleep(MOVE_INTERVAL_SECONDS)
        else:
            await asyncio.sleep(0)

    def _count_sessions(self) -> int:
        return len(self._sessions) - len(self._unknown_sessions)

    def _compute_mean_load(self) -> float:
        record = self._services.election.record
        return (
            self._services.presence.online_count / record.server_count
            if record and record.server_count
            else math.inf
        )
