"""What a tuner learns about one of its trials."""

from vantra.agent.machine import AgentMachine
from vantra.clock import Clock


class Trial:
    """Inside the `with` block, the properties cover the trial so far; afterwards, all of it."""

    __slots__ = (
        "_clock",
        "_machine",
        "_neighbor_result",
        "_settling_result",
        "_started_at",
        "alignment_seconds",
    )

    def __init__(
        self, machine: AgentMachine, clock: Clock, started_at: float, alignment_seconds: float = 0.0
    ) -> None:
        self.alignment_seconds = (
            alignment_seconds  # For which it waited for a train's cell, outside of holds.
        )
        self._machine = machine
        self._clock = clock
        self._started_at = started_at
        self._neighbor_result: bool | None = None
        self._settling_result: bool | None = None

    @property
    def is_disturbed(self) -> bool:
        """Whether the tuner should discard the trial's result."""
        return self.is_disturbed_by_neighbor or self.is_disturbed_by_settling

    @property
    def is_disturbed_by_neighbor(self) -> bool:
        """Whether the trial overlaps a planned push on the loop's resources, or its settling time."""
        if self._neighbor_result is not None:
            return self._neighbor_result
        offset = self._machine.context.clock.offset
        window = self._machine.neighbors.find_window(self._started_at + offset)
        return window is not None and window[0] <= self._clock.get_time() + offset

    @property
    def is_disturbed_by_settling(self) -> bool:
        """Whether the trial started before the loop had settled from an agent's or watchdog's write."""
        if self._settling_result is not None:
            return self._settling_result
        context = self._machine.context
        written_at = max(
            self._machine.written_at, context.watchdog_active_until, self._machine.tuner.unresolved_until
        )
        is_settling = self._started_at < written_at + context.configuration.settling_seconds
        return is_settling or self._machine.marker_writer.is_watchdog_active

    def freeze_result(self) -> None:
        """Called by the agent when the trial ends."""
        self._neighbor_result = self.is_disturbed_by_neighbor
        self._settling_result = self.is_disturbed_by_settling
