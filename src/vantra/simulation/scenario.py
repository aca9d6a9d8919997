"""A scenario directory: the operator's `fleet.json` and the ground truth in `plant.json`."""

import dataclasses
import errno
import math
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from vantra.documents.errors import DocumentError, raise_problems
from vantra.documents.loading import load_document, prefix_problems, read_document
from vantra.fleet.loading import decode_fleet
from vantra.fleet.model import Fleet, Loop
from vantra.fleet.validation import validate_sizes, validate_values

MAX_PLANT_BYTES = 2 * 2**30
_MAX_MAGNITUDE = 1e100  # Squares and sums of such values stay finite.
Finite = Annotated[float, msgspec.Meta(ge=-_MAX_MAGNITUDE, le=_MAX_MAGNITUDE)]
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=_MAX_MAGNITUDE)]
Duration = Annotated[float, msgspec.Meta(ge=0.001, le=_MAX_MAGNITUDE)]
Probability = Annotated[float, msgspec.Meta(ge=0, le=1)]
HourOfDay = Annotated[float, msgspec.Meta(ge=0, le=24)]
Unavailability = Literal["offline", "excluded"]
ChangeKind = Literal["add", "remove", "edit"]
FaultKind = Literal["pause", "partition", "crash"]
FaultTarget = Literal["sender", "receiver", "coordinator", "store"]


class ScenarioError(DocumentError):
    """An invalid scenario or generator option."""


class _Model(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class ChannelModel(_Model, frozen=True, gc=False):
    sigma: NonNegative
    offset: Finite = 0.0
    own_gain: Finite = 0.0
    time_constant_seconds: NonNegative = 0.0
    delay_seconds: NonNegative = 0.0
    quantum: NonNegative = 0.0
    tail_df: NonNegative = 0.0
    ar_sigma: NonNegative = 0.0
    ar_seconds: NonNegative = 0.0
    walk_sigma: NonNegative = 0.0
    ramp_per_hour: Finite = 0.0
    cycle_amplitude: Finite = 0.0
    cycle_seconds: NonNegative = 0.0
    trace: str | None = None
    dropout: Probability = 0.0
    nan_probability: Probability = 0.0
    # In this fraction of the intervals of `stuck_seconds`, the sensor repeats its last reading.
    stuck_fraction: Probability = 0.0
    stuck_seconds: Duration = 600.0


class Coupling(_Model, frozen=True, gc=False):
    sender: str
    parameter: str
    resource: str
    receiver: str
    channel: str
    shape: Literal["linear", "dead_zone", "saturation", "threshold", "quadratic"]
    gain: Finite
    knee: Probability = 0.5
    side: Literal["both", "high", "low"] = "both"
    time_constant_seconds: NonNegative | None = None  # Replaces the channel's for this coupling.
    delay_seconds: NonNegative | None = None  # Replaces the channel's for this coupling.
    # With "variance", the size of the response is the standard deviation of added white noise.
    moment: Literal["mean", "variance"] = "mean"
    # The gain is 0 outside this range, which may span midnight. A run's time starts at midnight.
    active_hours: tuple[HourOfDay, HourOfDay] = (0.0, 24.0)

    def get_lag(self, model: ChannelModel) -> tuple[float, float]:
        """Return the time constant and the delay of this coupling on the channel `model`."""
        return (
            model.time_constant_seconds if self.time_constant_seconds is None else self.time_constant_seconds,
            model.delay_seconds if self.delay_seconds is None else self.delay_seconds,
        )


class Disturbance(_Model, frozen=True):
    resource: str
    kind: Literal["periodic", "burst", "step"]
    interval_seconds: Duration
    amplitude: Finite
    duration_seconds: Duration | None = None  # Required unless `kind` is "step".


class FaultModel(_Model, frozen=True):
    kind: FaultKind
    target: FaultTarget
    mean_interval_seconds: Duration
    duration_seconds: NonNegative


class FleetChange(_Model, frozen=True, gc=False):
    """An edit gives the loop's first channel another `max`, which is too large to be reached."""

    time: NonNegative
    kind: ChangeKind
    loop: str


class ReactiveTuner(_Model, frozen=True):
    """Sets each position to `gain` times the channel's deviation from its moving average."""

    channel: str
    gain: Finite
    average_seconds: Duration = 300.0


class ConvergedTuner(_Model, frozen=True):
    """Draws each position within `radius` of `position`."""

    position: Annotated[float, msgspec.Meta(ge=-1, le=1)]
    radius: Probability = 0.0


class PlantModel(_Model, frozen=True):
    channels: dict[str, dict[str, ChannelModel]]
    couplings: tuple[Coupling, ...] = ()
    disturbances: tuple[Disturbance, ...] = ()
    faults: tuple[FaultModel, ...] = ()
    reactive_tuners: dict[str, ReactiveTuner] = msgspec.field(default_factory=dict)
    converged_tuners: dict[str, ConvergedTuner] = msgspec.field(default_factory=dict)
    non_reporting_loops: tuple[str, ...] = ()  # Their agents report no parameters of trials.
    readback_loops: tuple[str, ...] = ()  # Their agents always have `read_parameters`.
    # They explore throughout. An offline loop has no agent; the operator has excluded an excluded one.
    unavailable_loops: dict[str, Unavailability] = msgspec.field(default_factory=dict)
    changes: tuple[FleetChange, ...] = ()  # In time order. A loop is added and removed at most once.

    def list_changed_loops(self, kind: ChangeKind, end_time: float = math.inf) -> set[str]:
        return {change.loop for change in self.changes if change.kind == kind and change.time <= end_time}

    def list_unavailable_loops(self, reason: Unavailability) -> list[str]:
        return sorted(loop_id for loop_id, value in self.unavailable_loops.items() if value == reason)


@dataclasses.dataclass(frozen=True)
class Scenario:
    fleet: Fleet  # With every loop that ever exists.
    plant: PlantModel
    traces: Mapping[str, Sequence[float]] = dataclasses.field(default_factory=dict)  # By relative path.

    def build_initial_fleet(self) -> Fleet:
        """Return the fleet without the loops that a change adds."""
        added_ids = self.plant.list_changed_loops("add")
        loops = tuple(loop for loop in self.fleet.loops if loop.id not in added_ids)
        return msgspec.structs.replace(self.fleet, loops=loops)

    def remove_changes(self) -> "Scenario":
        """Return the scenario in which the initial fleet stays as it is."""
        plant, added_ids = self.plant, self.plant.list_changed_loops("add")
        plant = msgspec.structs.replace(
            plant,
            channels={loop_id: x for loop_id, x in plant.channels.items() if loop_id not in added_ids},
            couplings=tuple(x for x in plant.couplings if added_ids.isdisjoint((x.sender, x.receiver))),
            changes=(),
        )
        return Scenario(self.build_initial_fleet(), plant, self.traces)


def load_scenario(directory: Path) -> Scenario:
    """Return the validated scenario in `directory`, or raise `ScenarioError`."""
    try:
        with prefix_problems(path := directory / "fleet.json", "fleet"):
            fleet = decode_fleet(read_document(path, MAX_PLANT_BYTES), MAX_PLANT_BYTES)
            validate_values(fleet)
        plant = load_document(
            directory / "plant.json",
            PlantModel,
            "plant",
            lambda plant: raise_problems(_find_problems(fleet, plant)),
            max_bytes=MAX_PLANT_BYTES,
        )
    except DocumentError as error:
        raise ScenarioError(*error.problems) from None
    paths = {model.trace for models in plant.channels.values() for model in models.values() if model.trace}
    scenario = Scenario(fleet, plant, {path: load_trace(directory / path) for path in sorted(paths)})
    try:
        validate_sizes(scenario.build_initial_fleet())  # The limits count only loops that exist together.
    except DocumentError as error:
        raise ScenarioError(*(f"{directory / 'fleet.json'}: {x}" for x in error.problems)) from None
    return scenario


def save_scenario(scenario: Scenario, directory: Path, *, overwrite: bool = True) -> None:
    """Without `overwrite`, raise `FileExistsError` and write nothing if a file's content would change."""
    files = {
        directory / "fleet.json": msgspec.json.encode(scenario.fleet) + b"\n",
        directory / "plant.json": msgspec.json.encode(scenario.plant) + b"\n",
    }
    for name, values in scenario.traces.items():
        files[directory / name] = "".join(f"{value!r}\n" for value in values).encode()
    for path, data in files.items():
        if not overwrite and path.exists() and path.read_bytes() != data:
            raise FileExistsError(errno.EEXIST, "File exists", str(path))
    for path, data in files.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)


def load_trace(path: Path) -> list[float]:
    try:
        values = [float(word) for word in path.read_text().split()]
    except (OSError, ValueError) as error:
        raise ScenarioError(f"{path}: cannot read the trace: {error}") from None
    if not values or not all(map(math.isfinite, values)):
        raise ScenarioError(f"{path}: a trace must have one finite number per line")
    return values


def _find_problems(fleet: Fleet, plant: PlantModel) -> Iterator[str]:
    loops = {loop.id: loop for loop in fleet.loops}
    reach = {(loop.id, c.id): loop.get_channel_resources(c) for loop in fleet.loops for c in loop.channels}
    for loop_id, channel_id in reach:
        if channel_id not in plant.channels.get(loop_id, ()):
            yield f"channels[{loop_id!r}][{channel_id!r}] is missing"
    for loop_id, models in plant.channels.items():
        for channel_id, model in models.items():
            location = f"channels[{loop_id!r}][{channel_id!r}]"
            if (loop_id, channel_id) not in reach:
                yield f"{location} is not a channel of the fleet"
            if 0 < model.tail_df <= 2:
                yield f"{location}.tail_df is {model.tail_df}: must be above 2"
            if model.ar_sigma and not model.ar_seconds:
                yield f"{location}.ar_seconds is 0: must be positive with ar_sigma"
            if model.cycle_amplitude and not model.cycle_seconds:
                yield f"{location}.cycle_seconds is 0: must be positive with cycle_amplitude"
    for index, coupling in enumerate(plant.couplings):
        if problem := _find_coupling_problem(coupling, loops, reach):
            yield f"couplings[{index}].{problem}"
    resource_ids = {resource.id for resource in fleet.resources}
    for index, disturbance in enumerate(plant.disturbances):
        if disturbance.resource not in resource_ids:
            yield f"disturbances[{index}].resource is {disturbance.resource!r}: must be in the fleet"
        if disturbance.kind != "step" and disturbance.duration_seconds is None:
            yield f"disturbances[{index}].duration_seconds is required for kind {disturbance.kind!r}"
    yield from _find_tuner_problems(plant, loops)
    yield from _find_change_problems(plant, loops)


def _find_change_problems(plant: PlantModel, loops: Mapping[str, Loop]) -> Iterator[str]:
    future_ids = plant.list_changed_loops("add")
    present_ids, previous_time = loops.keys() - future_ids, 0.0
    for index, change in enumerate(plant.changes):
        location = f"changes[{index}].loop is {change.loop!r}"
        if change.time < previous_time:
            yield f"changes[{index}].time is {change.time}: must not precede the previous change"
        if change.loop not in loops:
            yield f"{location}: must be a loop of the fleet"
        elif change.kind != "edit" and change.loop in plant.unavailable_loops:
            yield f"{location}: must not be in unavailable_loops for kind {change.kind!r}"
        elif change.kind == "add":
            if change.loop not in future_ids:
                yield f"{location}: must be added only once"
            future_ids.discard(change.loop)
            present_ids.add(change.loop)
        elif change.loop not in present_ids:
            yield f"{location}: must be in the fleet at time {change.time} for kind {change.kind!r}"
        elif change.kind == "remove":
            present_ids.remove(change.loop)
        elif not loops[change.loop].channels:
            yield f"{location}: must have a channel for kind 'edit'"
        previous_time = change.time


def _find_tuner_problems(plant: PlantModel, loops: Mapping[str, Loop]) -> Iterator[str]:
    for field in ("converged_tuners", "non_reporting_loops", "readback_loops", "unavailable_loops"):
        for loop_id in sorted(set(getattr(plant, field)) - loops.keys()):
            yield f"{field} names {loop_id!r}: must be a loop of the fleet"
    for loop_id, converged in plant.converged_tuners.items():
        # The plant would record a tuner that stays at neutral as held.
        if not 0 < abs(converged.position) + converged.radius <= 1:
            yield f"converged_tuners[{loop_id!r}] is {converged}: |position| + radius must be in (0, 1]"
        if loop_id in plant.reactive_tuners:
            yield f"converged_tuners names {loop_id!r}: must not be in reactive_tuners too"
    for loop_id, tuner in plant.reactive_tuners.items():
        if tuner.channel not in plant.channels.get(loop_id, ()):
            yield f"reactive_tuners[{loop_id!r}].channel is {tuner.channel!r}: must be a channel of that loop"


def _find_coupling_problem(
    coupling: Coupling, loops: Mapping[str, Loop], reach: Mapping[tuple[str, str], Sequence[str]]
) -> str | None:
    sender = loops.get(coupling.sender)
    if sender is None or coupling.sender == coupling.receiver:
        return f"sender is {coupling.sender!r}: must be a loop of the fleet other than the receiver"
    if coupling.parameter not in sender.parameters:
        return f"parameter is {coupling.parameter!r}: must be a parameter of {sender.id!r}"
    resources = reach.get((coupling.receiver, coupling.channel))
    if resources is None:
        return f"channel is {coupling.channel!r}: must be a channel of the receiver {coupling.receiver!r}"
    if coupling.resource not in resources or coupling.resource not in sender.resources:
        return f"resource is {coupling.resource!r}: must belong to the sender and the receiver's channel"
    if coupling.active_hours[0] == coupling.active_hours[1]:
        return f"active_hours is {list(coupling.active_hours)}: the start and the end must differ"
    if (coupling.shape, coupling.knee) in (("dead_zone", 1), ("saturation", 0)):
        return f"knee is {coupling.knee}: shape {coupling.shape!r} is undefined for it"
    return None
