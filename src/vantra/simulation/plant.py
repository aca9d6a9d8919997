"""The simulated plant: actuators and sensors. No I/O; time is passed in."""

import heapq
import math
from collections.abc import Callable, Collection, Mapping, Sequence

from vantra.agent.actuation import Actuation
from vantra.agent.fence import ActuatorFence
from vantra.fleet.model import Loop, Parameter
from vantra.simulation.run_record import ActuationRow, Mode
from vantra.simulation.scenario import Scenario
from vantra.simulation.sensor import Sensors
from vantra.simulation.trajectory import Positions, Trajectories
from vantra.simulation.tuner import compute_value


def compute_position(parameter: Parameter, value: float) -> float:
    """Return -1 at `low`, 0 at `neutral` and 1 at `high`, linear on each side."""
    change = value - parameter.neutral
    span = parameter.high - parameter.neutral if change > 0 else parameter.neutral - parameter.low
    return change / span if span else 0.0


class _Actuator:
    __slots__ = ("fence", "index", "loop", "mode", "token", "values")

    def __init__(self, loop: Loop, index: int) -> None:
        self.loop = loop
        self.index = index
        self.fence = ActuatorFence(loop.get_neutral_values()) if loop.fenced_actuator else None
        self.values: dict[str, float] | None = None  # None while the loop explores.
        self.mode: Mode = "optimize"
        self.token: int | None = None


class Plant:
    """All loops of `scenario`, or the shard that owns the actuators and channels of `loop_ids`.

    Every loop explores until its first write. A shard's scenario must include the senders that are
    coupled to its loops; their `on_change` calls are forwarded to its `set_foreign_values`. All shards
    take the same `seed` and `start_time`. Rows of `on_actuation` count time from `start_time`.

    The time of a read may precede that of the latest write by up to `history_seconds`.
    """

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        *,
        start_time: float = 0.0,
        history_seconds: float = 0.0,
        loop_ids: Collection[str] | None = None,
        on_actuation: Callable[[ActuationRow], object] | None = None,
        on_change: Callable[[str, Mapping[str, float], float], object] | None = None,
    ) -> None:
        self.next_deadline = math.inf  # No fenced push expires before this time.
        self._start_time = float(start_time)
        self._on_actuation = on_actuation
        self._on_change = on_change
        self._deadlines: list[tuple[float, str]] = []
        self._actuators = {loop.id: _Actuator(loop, index) for index, loop in enumerate(scenario.fleet.loops)}
        self._trajectories = Trajectories(scenario, seed)
        local_ids = sorted(self._actuators if loop_ids is None else loop_ids)
        self._sensors = Sensors(scenario, seed, local_ids, self._trajectories, history_seconds)
        added_ids = scenario.plant.list_changed_loops("add")
        removed_ids = scenario.plant.list_changed_loops("remove")
        for loop_id in local_ids:
            actuator = self._actuators[loop_id]
            if loop_id in added_ids:
                actuator.mode, actuator.values = "absent", actuator.loop.get_neutral_values()
            elif loop_id in removed_ids:  # Its record may have no other row before the removal.
                self._record_mode(actuator, "optimize", None, self._start_time)

    def get_trial_offset(self, loop_id: str) -> float:
        """Return the time from `start_time` to the start of the loop's first trial."""
        return self._trajectories.trial_offsets[self._actuators[loop_id].index]

    def get_mode(self, loop_id: str) -> Mode:
        return self._actuators[loop_id].mode

    def add_loop(self, loop_id: str, now: float) -> None:
        self._record_mode(self._actuators[loop_id], "optimize", None, now)

    def remove_loop(self, loop_id: str, now: float) -> None:
        """Make the loop absent: it affects nothing, and later writes are ignored."""
        self.expire_pushes(now)
        actuator = self._actuators[loop_id]
        neutral = actuator.loop.get_neutral_values()
        self._record_values(actuator, neutral, now)
        self._record_mode(actuator, "absent", None, now)
        if self._on_change:
            self._on_change(loop_id, neutral, now)

    def read_channels(self, loop_id: str, now: float) -> dict[str, float | None]:
        if now >= self.next_deadline:
            self.expire_pushes(now)
        return self._sensors.read_channels(loop_id, now - self._start_time)

    def read_parameters(self, loop_id: str, now: float) -> dict[str, float]:
        """Return the values in force."""
        if now >= self.next_deadline:
            self.expire_pushes(now)
        if (values := self._actuators[loop_id].values) is not None:
            return dict(values)
        return {name: series[0] for name, series in self.read_parameter_series(loop_id, [now]).items()}

    def read_parameter_series(self, loop_id: str, times: Sequence[float]) -> dict[str, list[float]]:
        """Return each parameter's values at the sorted `times`, which follow the loop's last write."""
        self.expire_pushes(times[-1])
        actuator = self._actuators[loop_id]
        if actuator.values is not None:
            return {name: [value] * len(times) for name, value in actuator.values.items()}
        rows = self._trajectories.read_positions(actuator.index, [time - self._start_time for time in times])
        return {
            name: [compute_value(parameter, position) for position in row]
            for (name, parameter), row in zip(actuator.loop.parameters.items(), rows, strict=True)
        }

    def write_parameters(self, loop_id: str, values: Mapping[str, float], now: float) -> None:
        """Apply an agent's `Actuation` or a tuner's values. A fence may raise `WriteRejectedError`."""
        if now >= self.next_deadline:
            self.expire_pushes(now)
        actuator = self._actuators[loop_id]
        token = values.token if isinstance(values, Actuation) else None
        fence = actuator.fence
        if fence and (fence.state.is_pushing or isinstance(values, Actuation)):
            fence.admit_write(values if isinstance(values, Actuation) else Actuation(values), now)
            if fence.state.is_pushing:
                heapq.heappush(self._deadlines, (fence.deadline, loop_id))
                self.next_deadline = self._deadlines[0][0]
        self._apply_values(actuator, values, token, now)

    def start_exploration(self, loop_id: str, now: float) -> None:
        """Stand in for a tuner that writes random values at `now` and every trial until the next write.

        `on_change` is not called, so a shard's tuners use `write_parameters` instead.
        """
        self.expire_pushes(now)
        actuator = self._actuators[loop_id]
        if actuator.fence:
            actuator.fence.admit_write(Actuation({}), now)
        actuator.values = None
        self._trajectories.append_segment(actuator.index, now - self._start_time, None)
        self._set_mode(actuator, "optimize", None, now)

    def set_foreign_values(self, loop_id: str, values: Mapping[str, float], now: float) -> None:
        """Record the values that took effect at `now` on an actuator of another shard."""
        self._record_values(self._actuators[loop_id], values, now)

    def expire_pushes(self, now: float) -> None:
        """Revert each fenced push whose deadline has passed, as of that deadline."""
        while self._deadlines and self._deadlines[0][0] <= now:
            deadline, loop_id = heapq.heappop(self._deadlines)
            actuator = self._actuators[loop_id]
            if actuator.fence and (neutral := actuator.fence.expire_push(deadline)) is not None:
                self._apply_values(actuator, neutral, None, deadline)
        self.next_deadline = self._deadlines[0][0] if self._deadlines else math.inf

    def _record_values(self, actuator: _Actuator, values: Mapping[str, float], now: float) -> Positions:
        positions = tuple([compute_position(p, values[name]) for name, p in actuator.loop.parameters.items()])
        actuator.values = dict(values)
        self._trajectories.append_segment(actuator.index, now - self._start_time, positions)
        return positions

    def _apply_values(
        self, actuator: _Actuator, values: Mapping[str, float], token: int | None, now: float
    ) -> None:
        if actuator.mode == "absent":
            return
        if any(self._record_values(actuator, values, now)):
            self._set_mode(actuator, "optimize" if token is None else "push", token, now)
        else:
            self._set_mode(actuator, "hold", None, now)
        if self._on_change:
            self._on_change(actuator.loop.id, values, now)

    def _set_mode(self, actuator: _Actuator, mode: Mode, token: int | None, now: float) -> None:
        if (mode != actuator.mode or token != actuator.token) and actuator.loop.parameters:
            self._record_mode(actuator, mode, token, now)

    def _record_mode(self, actuator: _Actuator, mode: Mode, token: int | None, now: float) -> None:
        actuator.mode, actuator.token = mode, token
        if self._on_actuation:
            self._on_actuation(ActuationRow(now - self._start_time, actuator.loop.id, mode, token))
