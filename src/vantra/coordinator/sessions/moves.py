"""Moves the sessions of resting loops: off a node that drains, to their own nodes, or off a busy worker."""

import asyncio
import math
from collections.abc import Callable, Collection
from contextlib import suppress

from vantra.coordinator.sessions.session import Session, SessionServices
from vantra.store.interface import StoreError

# Agents stay where they are after a failover. So a worker above the first multiple of the mean moves
# sessions away until it is below the second.
MAX_LOAD_RATIO, TARGET_LOAD_RATIO = 1.15, 1.02
MIN_EXCESS_SESSIONS = 100
# Event-loop time: between two moves, between two searches for resting loops, and the longest move.
MOVE_INTERVAL_SECONDS = 0.04
MOVE_SEARCH_SECONDS = 1.0
RECONNECT_SECONDS = 3.0
# Every worker applies every move, so a worker whose event loop is late pauses for a multiple of that lag.
MAX_LAG_SECONDS = 0.005
LAG_PAUSE_FACTOR = 5
MAX_LAG_PAUSE_SECONDS = 0.25
# A younger session may have come from a failed node that still counts as live, and must not be sent back.
MIN_SESSION_HEARTBEATS = 30
# On another node of its route, it waits that long for each this many sessions of its worker. Otherwise
# thousands would return to an overloaded node every few seconds, and every worker applies each move.
SESSIONS_PER_SETTLING_INTERVAL = 250
# A search takes about 20 µs for each session, so this bounds it to 2% of the worker's time.
SEARCH_SECONDS_PER_SESSION = 0.001
SESSIONS_PER_TURN = 256


class SessionMover:
    def __init__(
        self,
        services: SessionServices,
        sessions: Collection[Session],
        unknown_sessions: Collection[Session],
        move_session: Callable[[Session, bool], None],
    ) -> None:
        """`sessions` are the worker's, the oldest first. `unknown_sessions` are those without a loop.

        The second argument of `move_session` says whether the agent should return to this node.
        """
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
        """Move excess sessions without a route to any node, and routed ones to this node's other workers."""
        if self._is_rebalancing or self._count_sessions() <= MIN_EXCESS_SESSIONS:
            return
        self._is_rebalancing = True
        try:
            await self._move_excess_sessions(is_local=False)
            if self._services.router.has_routes:
                with suppress(StoreError):
                    await self._move_excess_sessions(is_local=True)
        finally:
            self._is_rebalancing = False

    async def _move_excess_sessions(self, is_local: bool) -> None:
        """The newest go first: they came from a failed node or worker."""
        mean = await self._load_mean_load(is_local)
        if self._count_sessions() <= max(MAX_LOAD_RATIO * mean, mean + MIN_EXCESS_SESSIONS):
            return
        while (excess_count := self._count_sessions() - TARGET_LOAD_RATIO * mean) >= 1:
            sessions = await self._list_newest_sessions(int(excess_count), is_local)
            for session in sessions:
                await self._move_if_resting(session, is_local)
            if not (sessions and self._services.plans.feed.rounds):
                return
            await asyncio.sleep(
                max(MOVE_SEARCH_SECONDS, is_local * SEARCH_SECONDS_PER_SESSION * len(sessions))
            )
            mean = max(mean, await self._load_mean_load(is_local))  # Agents that are slow to return lower it.

    async def _list_newest_sessions(self, max_count: int, is_routed: bool) -> list[Session]:
        sessions: list[Session] = []
        for count, session in enumerate(list(self._sessions)[::-1], start=1):
            is_leaving = session in self._misrouted_sessions and is_routed
            if not (is_leaving or session in self._unknown_sessions) and session.is_routed == is_routed:
                sessions.append(session)
            if len(sessions) == max_count:
                break
            if count % SESSIONS_PER_TURN == 0:
                await asyncio.sleep(0)
        return sessions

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
        if session.loop and self._services.router.is_on_route(session.loop, session.hello):
            seconds *= max(self._count_sessions() / SESSIONS_PER_SETTLING_INTERVAL, 1)
        return asyncio.get_running_loop().time() - session.started_at >= seconds

    async def _move_if_resting(self, session: Session, is_local: bool = False) -> None:
        if session in self._sessions and session.is_resting(RECONNECT_SECONDS):
            self._move_session(session, is_local)
            event_loop = asyncio.get_running_loop()
            due_time = event_loop.time() + MOVE_INTERVAL_SECONDS
            await asyncio.sleep(MOVE_INTERVAL_SECONDS)
            if (lag_seconds := event_loop.time() - due_time) > MAX_LAG_SECONDS:
                await asyncio.sleep(min(LAG_PAUSE_FACTOR * lag_seconds, MAX_LAG_PAUSE_SECONDS))
        else:
            await asyncio.sleep(0)

    def _count_sessions(self) -> int:
        return len(self._sessions) - len(self._unknown_sessions)

    async def _load_mean_load(self, is_local: bool) -> float:
        """Of this node's workers if `is_local`, or else of all."""
        if is_local:
            return await self._services.router.load_mean_worker_load()
        record = self._services.election.record
        return (
            self._services.presence.online_count / record.server_count
            if record and record.server_count
            else math.inf
        )
