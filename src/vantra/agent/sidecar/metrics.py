"""The sidecar's own Prometheus metrics. They need no coordinator."""

import time
from collections.abc import Awaitable, Callable

from prometheus_client import CollectorRegistry, Counter, Gauge, generate_latest

from vantra.agent.actuation import Actuation
from vantra.agent.async_agent import AsyncAgent

Apply = Callable[[Actuation], Awaitable[None]]


class SidecarMetrics:
    def __init__(self, loop_id: str) -> None:
        self._loop_id = loop_id
        self._registry = CollectorRegistry()
        self._push_token: int | None = None  # Of the last write.
        self.trials = self._create_counter("trials", "Trials that the tuner has ended.")
        self.disturbed_trials = self._create_counter("disturbed_trials", "Those that it should discard.")
        self.wait_seconds = self._create_counter("wait_seconds", "Time for which new trials have waited.")
        self._pulses = self._create_counter("pulses", "Pulses that the agent has begun.")
        self._write_errors = self._create_counter("write_errors", "Writes to the actuator that failed.")
        self._pulse_time = self._create_gauge("pulse_timestamp_seconds", "Start of the last pulse, or 0.")
        self._is_pushing = self._create_gauge("pushing", "1 from a pulse until a write without a token.")

    def observe_agent(self, agent: AsyncAgent, can_participate: Callable[[], bool]) -> None:
        self._create_gauge("connected", "1 with a session.").set_function(lambda: agent.is_connected)
        self._create_gauge("held", "1 if a new trial would wait.").set_function(lambda: agent.is_held)
        self._create_gauge("can_participate", "0 under the owner's veto.").set_function(can_participate)

    def observe_writes(self, apply: Apply) -> Apply:
        async def apply_and_count(actuation: Actuation) -> None:
            if actuation.token is not None:  # A write that fails may still take effect.
                self._is_pushing.set(1)
                if actuation.token != self._push_token:
                    self._pulses.inc()
                    self._pulse_time.set(time.time())
            self._push_token = actuation.token
            with self._write_errors.count_exceptions():
                await apply(actuation)
            self._is_pushing.set(actuation.token is not None)

        return apply_and_count

    def render_exposition(self) -> bytes:
        return generate_latest(self._registry)

    def _create_counter(self, name: str, documentation: str) -> Counter:
        counter = Counter(f"vantra_sidecar_{name}", documentation, ["loop"], registry=self._registry)
        return counter.labels(self._loop_id)

    def _create_gauge(self, name: str, documentation: str) -> Gauge:
        gauge = Gauge(f"vantra_sidecar_{name}", documentation, ["loop"], registry=self._registry)
        return gauge.labels(self._loop_id)
