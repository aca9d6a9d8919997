"""The simulated plant: actuators and sensors. No I/O; time is passed in."""

import heapq
import math
import random
from collections.abc import Callable, Collection, Mapping
from functools import partial

from vantra.agent.actuation import Actuation
from vantra.agent.fence import ActuatorFence
from vantra.fleet.model import Loop, Parameter
from vantra.simulation.run_record import ActuationRow, Mode
from vantra.simulation.scenario import ChannelModel, Coupling, Scenario
from vantra.simulation.sensor import DisturbanceSignal, NoiseSource, Sensor
from vantra.simulation.trajectory import LaggedResponse, Positions, Trajectory

OWN_GAIN_DEVIATION = 0.3
# A lagged response ignores inputs whose remaining effect is below this fraction of `sigma`.
TRUNCATION_TOLERANCE = 1e-4
_MAX_MEMORY_TIME_CONSTANTS = 37.0  # exp(-37) is below the precision of a float.


def compute_position(parameter: Parameter, value: float) -> float:
    """Return -1 at `low`, 0 at `neutral` and 1 at `high`, linear on each side."""
    change = value - parameter.neutral
    span = parameter.high - parameter.neutral if change > 0 else parameter.neutral - parameter.low
    return change / span if span else 0.0


def compute_value(parameter: Parameter, position: float) -> float:
    span = parameter.high - parameter.neutral if position > 0 else parameter.neutral - parameter.low
    return parameter.neutral + position * span


class _Actuator:
    __slots__ = ("fence", "loop", "mode", "token", "trajectory", "trial_offset", "values")

    def __init__(self, loop: Loop, trial_seconds: float, key: str) -> None:
        self.loop = loop
        self.trial_offset = random.Random(key).uniform(0, trial_seconds)
        self.trajectory = Trajectory(
            key, len(loop.parameters), trial_seconds, self.trial_offset - trial_seconds
        )
        self.fence = ActuatorFence(loop.get_neutral_values()) if loop.fenced_actuator else None
        self.values: dict[str, float] | None = None  # None while the loop explores.
        self.mode: Mode = "optimize"
        self.token: int | None = None


class Plant:
    """All loops of `scenario`, or the shard that owns the actuators and channels of `loop_ids`.

    Every loop explores until its first write. A shard's scenario must include the senders that are
    coupled to its loops; their `on_change` calls are forwarded to its `set_foreign_values`. All shards
    take the same `seed` and `start_time`. Rows of `on_actuation` count time from `start_time`.
    """

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        *,
        start_time: float = 0.0,
        loop_ids: Collection[str] | None = None,
        on_actuation: Callable[[ActuationRow], object] | None = None,
        on_change: Callable[[str, Mapping[str, float], float], object] | None = None,
    ) -> None:
        self.next_deadline = math.inf  # No fenced push expires before this time.
        self._start_time = start_time
        self._on_actuation = on_actuation
        self._on_change = on_change
        self._deadlines: list[tuple[float, str]] = []
        fleet = scenario.fleet
        self._actuators = {
            loop.id: _Actuator(loop, loop.get_trial_seconds(fleet.settings), f"{seed}/loop/{loop.id}")
            for loop in fleet.loops
        }
        local_ids = sorted(self._actuators if loop_ids is None else loop_ids)
        self._noise = NoiseSource(f"{seed}/noise/{local_ids[:1]}")
        self._sensors = self._build_sensors(scenario, seed, local_ids)

    def get_trial_offset(self, loop_id: str) -> float:
        """Return the time from `start_time` to the start of the loop's first trial."""
        return self._actuators[loop_id].trial_offset

    def get_mode(self, loop_id: str) -> Mode:
        return self._actuators[loop_id].mode

    def read_channels(self, loop_id: str, now: float) -> dict[str, float | None]:
        if now >= self.next_deadline:
            self.expire_pushes(now)
        time = now - self._start_time
        return {channel_id: sensor.read_value(time) for channel_id, sensor in self._sensors[loop_id]}

    def read_parameters(self, loop_id: str, now: float) -> dict[str, float]:
        """Return the values in force."""
        if now >= self.next_deadline:
            self.expire_pushes(now)
        actuator = self._actuators[loop_id]
        if actuator.values is not None:
            return dict(actuator.values)
        positions = actuator.trajectory.get_current_positions(now - self._start_time)
        parameters = actuator.loop.parameters.items()
        return {name: compute_value(p, u) for (name, p), u in zip(parameters, positions, strict=True)}

    def write_parameters(self, loop_id: str, values: Mapping[str, float], now: float) -> None:
        """Apply an agent's `Actuation` or a tuner's values. A fence may raise `WriteRejectedError`."""
        if now >= self.next_deadline:
            self.expire_pushes(now)
        actuator = self._actuators[loop_id]
        token = values.token if isinstance(values, Actuation) else None
        fence = actuator.fence
        if fence and (fence.state.is_pushing or isinstance(values, Actuation)):
            fence.admit_write(values if isinstance(values, Actuation) else Actuation(values), now)
            if token is not None:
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
        actuator.trajectory.append_segment(now - self._start_time, None)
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
        actuator.trajectory.append_segment(now - self._start_time, positions)
        return positions

    def _apply_values(
        self, actuator: _Actuator, values: Mapping[str, float], token: int | None, now: float
    ) -> None:
        if any(self._record_values(actuator, values, now)):
            self._set_mode(actuator, "optimize" if token is None else "push", token, now)
        else:
            self._set_mode(actuator, "hold", None, now)
        if self._on_change:
            self._on_change(actuator.loop.id, values, now)

    def _set_mode(self, actuator: _Actuator, mode: Mode, token: int | None, now: float) -> None:
        if (mode != actuator.mode or token != actuator.token) and actuator.loop.parameters:
            actuator.mode, actuator.token = mode, token
            if self._on_actuation:
                self._on_actuation(ActuationRow(now - self._start_time, actuator.loop.id, mode, token))

    def _build_sensors(
        self, scenario: Scenario, seed: int, loop_ids: list[str]
    ) -> dict[str, list[tuple[str, Sensor]]]:
        signals: dict[str, list[DisturbanceSignal]] = {}
        for disturbance in scenario.plant.disturbances:
            resource_signals = signals.setdefault(disturbance.resource, [])
            key = f"{seed}/disturbance/{disturbance.resource}/{len(resource_signals)}"
            resource_signals.append(DisturbanceSignal(disturbance, key))
        couplings: dict[tuple[str, str], list[Coupling]] = {}
        for coupling in scenario.plant.couplings:
            couplings.setdefault((coupling.receiver, coupling.channel), []).append(coupling)

        sensors: dict[str, list[tuple[str, Sensor]]] = {loop_id: [] for loop_id in loop_ids}
        for loop_id in loop_ids:
            actuator = self._actuators[loop_id]
            for channel in actuator.loop.channels:
                model = scenario.plant.channels[loop_id][channel.id]
                sensor = Sensor(
                    model,
                    self._build_responses(actuator, model, couplings.get((loop_id, channel.id), [])),
                    [s for r in actuator.loop.get_channel_resources(channel) for s in signals.get(r, ())],
                    scenario.traces[model.trace] if model.trace else (),
                    actuator.trajectory.trial_seconds,
                    self._noise,
                )
                sensors[loop_id].append((channel.id, sensor))
        return sensors

    def _build_responses(
        self, actuator: _Actuator, model: ChannelModel, couplings: list[Coupling]
    ) -> list[LaggedResponse]:
        responses = []
        if model.own_gain and actuator.loop.parameters:
            compute_target = partial(_compute_own_target, model.own_gain, self._noise)
            responses.append(_build_response(actuator.trajectory, compute_target, model.own_gain, model))
        for coupling in couplings:
            sender = self._actuators[coupling.sender]
            index = list(sender.loop.parameters).index(coupling.parameter)
            compute_target = partial(_compute_coupled_target, coupling, index)
            responses.append(_build_response(sender.trajectory, compute_target, coupling.gain, model))
        return responses


def _compute_own_target(gain: float, noise: NoiseSource, positions: Positions) -> float:
    return gain * sum(positions) / len(positions) * (1 + OWN_GAIN_DEVIATION * noise.draw_normal())


def _compute_coupled_target(coupling: Coupling, parameter_index: int, positions: Positions) -> float:
    return coupling.compute_response(positions[parameter_index])


def _build_response(
    trajectory: Trajectory, compute_target: Callable[[Positions], float], gain: float, model: ChannelModel
) -> LaggedResponse:
    ratio = abs(gain) / (TRUNCATION_TOLERANCE * model.sigma) if model.sigma else math.inf
    memory_seconds = model.time_constant_seconds * min(math.log1p(ratio), _MAX_MEMORY_TIME_CONSTANTS)
    trajectory.retention_seconds = max(trajectory.retention_seconds, memory_seconds + model.delay_seconds)
    return LaggedResponse(trajectory, compute_target, model.time_constant_seconds, memory_seconds)
