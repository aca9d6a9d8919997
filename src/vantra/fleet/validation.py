"""Rules on a fleet's values and references, and the limits on its size."""

import math
import re
import threading
from collections import Counter
from collections.abc import Collection, Iterator, Sequence, Set

from vantra.documents.errors import format_value, raise_problems
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.patch import FleetPatch, update_entries
from vantra.fleet.topology import Topology

MAX_LOOPS = 600_000
MAX_RESOURCES = 300_000
MAX_RESOURCE_MEMBERS = 1_000
MAX_PAIRS = 60_000_000  # Ordered pairs, counted once per shared resource.
# A lease compares and writes all of a loop's locks in one store transaction.
MAX_LOCKS_PER_LOOP = 32
# A receiver's verdicts and evidence are saved in one store transaction. A test is one channel
# and one probe of a sender. Both limits count a sender once per shared resource.
MAX_SENDERS_PER_RECEIVER = 2_000
MAX_TESTS_PER_RECEIVER = 30_000
# The tests of all receivers, with every default probe. A first round takes about 240 bytes for each, and a
# node has 8 GB. A fleet above 30,000 loops has larger nodes; typical loops have 300 tests each.
MAX_FLEET_TESTS = MAX_RESOURCE_MEMBERS * MAX_TESTS_PER_RECEIVER
MAX_MEAN_TESTS_PER_LOOP = 1_000
MAX_CHANNELS_PER_LOOP = 32
MAX_PARAMETERS_PER_LOOP = 64
MAX_PROBES_PER_LOOP = 16
MAX_LABELS_PER_LOOP = 64
MAX_LABEL_LENGTH = 320  # A key of Kubernetes has up to 317 characters.
MAX_NAME_LENGTH = 128
MIN_FALSE_ALARM_RATE = 1e-6
MAX_DURATION_SECONDS = 7 * 24 * 3600
# The shortest experiment: the takeover, a neutral phase, a pulse and another neutral phase.
MIN_TRIALS_PER_HOLD = 4

MAX_ID_SEGMENTS = 8  # A percent-encoded id must fit a file name.
# Excludes the separators of lock names (":", "+") and the URL segment "..".
_SEGMENT_PATTERN = r"[A-Za-z0-9_][A-Za-z0-9_.-]*"
_IDENTIFIER_PATTERN = re.compile(rf"{_SEGMENT_PATTERN}(/{_SEGMENT_PATTERN}){{0,{MAX_ID_SEGMENTS - 1}}}")

# A field, its value and the requirement that the value violates.
_Violations = Iterator[tuple[str, object, str]]


def is_valid_identifier(text: str) -> bool:
    """Return whether `text` may be a loop or resource id.

    An id can contain "/", so percent-encode it in a file name, and in a key that continues with another id.
    """
    return len(text) <= MAX_NAME_LENGTH and _IDENTIFIER_PATTERN.fullmatch(text) is not None


def validate_fleet(fleet: Fleet) -> None:
    """Raise `DocumentError` if `fleet` violates a rule or exceeds a limit."""
    raise_problems(_find_count_problems(len(fleet.loops), len(fleet.resources)))
    validate_values(fleet)
    validate_sizes(fleet)


def validate_sizes(fleet: Fleet) -> None:
    """Like `validate_fleet`, for a fleet that passes `validate_values`."""
    raise_problems(_find_count_problems(len(fleet.loops), len(fleet.resources)))
    raise_problems(
        f"settings.{_format_violation(*x)}" for x in _check_held_fraction(fleet.settings, len(fleet.loops))
    )
    sizes = _FleetSizes()
    for loop in fleet.loops:
        sizes.add_loop(loop)
    sizes.check_limits(fleet.loops, len(fleet.loops))


def validate_values(fleet: Fleet) -> None:
    """Like `validate_fleet`, without the limits on the numbers of loops, pairs and senders."""
    raise_problems(
        _find_value_problems(fleet, {resource.id for resource in fleet.resources}, len(fleet.loops))
    )


class PatchValidator:
    """Checks a patch in a time that depends on its neighborhood. It keeps the sizes of the last fleet."""

    def __init__(self) -> None:
        self._topology = Topology(Fleet((), ()))
        self._sizes = _FleetSizes()
        self._lock = threading.Lock()  # The thread of a cancelled request may still be running.

    def validate_patch(self, topology: Topology, patch: FleetPatch) -> None:
        """Like `validate_fleet` for the patched fleet. `topology` must be valid, and keep its settings."""
        raise_problems(_find_patch_problems(topology, patch))
        new = topology.apply_patch(patch, sorts_loops=False)
        raise_problems(_find_count_problems(len(new.loops), len(new.resource_kinds)))
        resources = {resource for loop in patch.loops.values() if loop for resource in loop.resources}
        receiver_ids = sorted({x for resource in resources for x in new.receivers_by_resource[resource]})
        with self._lock:
            self._set_topology(new)
            self._sizes.check_limits([new.loops[x] for x in receiver_ids], len(new.loops))

    def count_sizes(self, topology: Topology) -> None:
        """Do the work of the first patch ahead, which takes a time in proportion to the fleet."""
        with self._lock:
            self._set_topology(topology)

    def _set_topology(self, new: Topology) -> None:
        for loop_id in new.list_changed_loops(self._topology):
            for loops, sign in ((self._topology.loops, -1), (new.loops, 1)):
                if loop_id in loops:
                    self._sizes.add_loop(loops[loop_id], sign)
        self._topology = new
        self._sizes.update_totals()


def _find_patch_problems(topology: Topology, patch: FleetPatch) -> Iterator[str]:
    kinds: dict[str, str | None] = {x: new.kind if new else None for x, new in patch.resources.items()}
    resource_ids = update_entries(topology.resource_kinds, kinds).keys()
    loops = [loop for loop in patch.loops.values() if loop]
    if removed_ids := {x for x, resource in patch.resources.items() if resource is None}:
        others = (x for x in topology.loops.values() if x.id not in patch.loops)
        loops += (loop for loop in others if not removed_ids.isdisjoint(loop.resources))
    added_count = sum((loop is not None) - (x in topology.loops) for x, loop in patch.loops.items())
    changed = Fleet(tuple(filter(None, patch.resources.values())), tuple(loops), topology.settings)
    return _find_value_problems(changed, resource_ids, len(topology.loops) + added_count)


def _find_count_problems(loop_count: int, resource_count: int) -> Iterator[str]:
    if not 1 <= loop_count <= MAX_LOOPS:
        yield f"loops has {loop_count:,} entries: must have 1 to {MAX_LOOPS:,}"
    if resource_count > MAX_RESOURCES:
        yield f"resources has {resource_count:,} entries: the limit is {MAX_RESOURCES:,}"


def _count_limited_probes(loop: Loop) -> int:
    """The default probes count as 2 toward `MAX_TESTS_PER_RECEIVER`, however many there are."""
    return len(loop.probes) or 2 * bool(loop.parameters)


class _FleetSizes:
    """Sums over the loops of each resource."""

    def __init__(self) -> None:
        self._member_counts = Counter[str]()
        self._sender_counts = Counter[str]()
        self._limited_probe_counts = Counter[str]()
        self._probe_counts = Counter[str]()
        self._channel_counts = Counter[str]()
        self._own_test_counts = Counter[str]()  # A loop's probes do not test its own channels.
        self._changed_resources: dict[str, None] = {}  # Those whose sums the fields below do not include yet.
        self._pair_counts = Counter[str]()
        self._test_counts = Counter[str]()
        self._pair_count = self._test_count = 0
        self._oversized_resources: dict[str, None] = {}

    def add_loop(self, loop: Loop, sign: int = 1) -> None:
        probe_count, limited_count = sign * loop.probe_count, sign * _count_limited_probes(loop)
        for resource in loop.resources:
            self._changed_resources[resource] = None
            self._member_counts[resource] += sign
            self._sender_counts[resource] += sign * bool(loop.parameters)
            self._limited_probe_counts[resource] += limited_count
            self._probe_counts[resource] += probe_count
        for channel in loop.channels:
            for resource in loop.get_channel_resources(channel):
                self._channel_counts[resource] += sign
                self._own_test_counts[resource] += probe_count

    def check_limits(self, receivers: Sequence[Loop], loop_count: int) -> None:
        self.update_totals()
        raise_problems(self._find_member_problems())
        raise_problems(problem for loop in receivers for problem in self._find_receiver_problems(loop))
        raise_problems(self._find_test_count_problems(loop_count))

    def update_totals(self) -> None:
        for x in self._changed_resources:
            member_count = self._member_counts[x]
            pair_count = member_count * (member_count - 1)
            test_count = self._channel_counts[x] * self._probe_counts[x] - self._own_test_counts[x]
            self._pair_count += pair_count - self._pair_counts[x]
            self._test_count += test_count - self._test_counts[x]
            self._pair_counts[x], self._test_counts[x] = pair_count, test_count
            if member_count > MAX_RESOURCE_MEMBERS:
                self._oversized_resources[x] = None
            else:
                self._oversized_resources.pop(x, None)
        self._changed_resources = {}

    def _find_member_problems(self) -> Iterator[str]:
        for resource in self._oversized_resources:
            name, count = format_value(resource), self._member_counts[resource]
            yield f"resource {name} has {count:,} loops: the limit is {MAX_RESOURCE_MEMBERS:,}"
        if (count := self._pair_count) > MAX_PAIRS:
            yield f"the resources have {count:,} ordered pairs of loops: the limit is {MAX_PAIRS:,}"

    def _find_receiver_problems(self, loop: Loop) -> Iterator[str]:
        resources = [x for channel in loop.channels for x in loop.get_channel_resources(channel)]
        sender_count = sum(self._sender_counts[x] - bool(loop.parameters) for x in set(resources))
        own_count = len(resources) * _count_limited_probes(loop)
        test_count = sum(self._limited_probe_counts[x] for x in resources) - own_count
        for field, count, limit in (
            ("the number of senders that reach it", sender_count, MAX_SENDERS_PER_RECEIVER),
            (
                "the number of probes that reach it, summed over its channels,",
                test_count,
                MAX_TESTS_PER_RECEIVER,
            ),
        ):
            if count > limit:
                yield f"loop {loop.id!r}: " + _format_violation(field, count, f"the limit is {limit}")

    def _find_test_count_problems(self, loop_count: int) -> Iterator[str]:
        if self._test_count > (limit := max(MAX_FLEET_TESTS, MAX_MEAN_TESTS_PER_LOOP * loop_count)):
            [(resource, count)] = self._test_counts.most_common(1)
            yield (
                f"the fleet has {self._test_count:,} tests of a channel by a probe: "
                f"the limit is {limit:,}. Resource {format_value(resource)} has the most, {count:,}: "
                "declare fewer probes for its loops, or list it in the resources of fewer channels"
            )


def _find_value_problems(fleet: Fleet, resource_ids: Set[str], loop_count: int) -> Iterator[str]:
    """`fleet` may be a part of one that has `resource_ids` and `loop_count`."""
    group_counts = Counter(resource for group in fleet.settings.exclusion_groups for resource in group)
    for violation in _check_settings(fleet.settings, resource_ids, loop_count):
        yield "settings." + _format_violation(*violation)
    for kind, entries in (("resource", fleet.resources), ("loop", fleet.loops)):
        for identifier in _find_duplicates([entry.id for entry in entries]):
            yield f"{kind} {format_value(identifier)}: " + _format_violation(
                "id", identifier, "must be unique"
            )
    for resource in fleet.resources:
        for violation in _check_resource(resource):
            yield f"resource {format_value(resource.id)}: " + _format_violation(*violation)
    checked_ids: set[int] = set()
    for loop in fleet.loops:
        for violation in _check_loop(loop, fleet.settings, resource_ids, group_counts, checked_ids):
            checked_ids.clear()
            yield f"loop {format_value(loop.id)}: " + _format_violation(*violation)


def _format_violation(field: str, value: object, requirement: str) -> str:
    return f"{field} is {format_value(value)}: {requirement}"


def _check_settings(settings: Settings, resource_ids: Set[str], loop_count: int) -> _Violations:
    yield from _check_durations(settings, "trial_seconds", "lease_seconds", "max_hold_seconds")
    yield from _check_durations(settings, "max_release_seconds")
    yield from _check_durations(settings, "min_rest_seconds", allow_zero=True)
    yield from _check_positive(settings, "min_effect", "max_concurrent_pushes")
    rate, probability = settings.false_alarm_rate, settings.detection_probability
    if not MIN_FALSE_ALARM_RATE <= rate < 1:
        yield "false_alarm_rate", rate, f"must be at least {MIN_FALSE_ALARM_RATE:g} and below 1"
    elif 0 < probability <= rate:
        yield "detection_probability", probability, f"must exceed false_alarm_rate ({rate:g})"
    if not 0 < probability < 1:
        yield "detection_probability", probability, "must be above 0 and below 1"
    yield from _check_held_fraction(settings, loop_count)
    yield from _check_hold_cap(settings.max_hold_seconds, settings.trial_seconds)
    for index, group in enumerate(settings.exclusion_groups):
        field = f"exclusion_groups[{index}]"
        if len(group) < 2:
            yield field, list(group), "must name at least 2 resources"
        yield from _check_references(field, group, resource_ids, "the fleet's resources")


def _check_held_fraction(settings: Settings, loop_count: int) -> _Violations:
    fraction = settings.max_held_fraction
    if not 0 < fraction <= 1:
        yield "max_held_fraction", fraction, "must be above 0 and at most 1"
    elif fraction < 1 and fraction * loop_count < 2:
        requirement = f"must allow 2 of the {loop_count} loops, a sender and a receiver, to hold together"
        yield "max_held_fraction", fraction, requirement


def _check_resource(resource: Resource) -> _Violations:
    yield from _check_identifier(resource.id)
    yield from _check_labels(resource, "kind")


def _check_loop(
    loop: Loop, settings: Settings, resource_ids: Set[str], group_counts: Counter[str], checked_ids: set[int]
) -> _Violations:
    """`checked_ids` identify the valid parameters and channels so far, which loops may share."""
    yield from _check_identifier(loop.id)
    yield from _check_labels(loop, "kind", "owner")
    lock_count = sum(1 + group_counts.get(resource, 0) for resource in loop.resources)
    for field, count, limit in (
        ("resources plus their exclusion groups", lock_count, MAX_LOCKS_PER_LOOP),
        ("channels", len(loop.channels), MAX_CHANNELS_PER_LOOP),
        ("parameters", len(loop.parameters), MAX_PARAMETERS_PER_LOOP),
        ("probes", len(loop.probes), MAX_PROBES_PER_LOOP),
        ("labels", len(loop.labels), MAX_LABELS_PER_LOOP),
    ):
        if count > limit:
            yield f"the number of {field}", count, f"the limit is {limit}"
            return
    yield from _check_inventory_fields(loop)
    if not loop.resources:
        yield "resources", [], "must name at least 1 resource"
    if not loop.parameters and not loop.channels:
        yield "channels", [], "must not be empty in a loop without parameters"
    yield from _check_references("resources", loop.resources, resource_ids, "the fleet's resources")
    yield from _check_loop_timing(loop, settings)
    is_checked = id(loop.parameters) in checked_ids
    checked_ids.add(id(loop.parameters))
    for name, parameter in () if is_checked else loop.parameters.items():
        yield from _check_name("a key of parameters", name)
        for field, value, requirement in _check_parameter(parameter):
            yield f"parameters[{format_value(name)}].{field}", value, requirement
    yield from _check_probes(loop)
    for channel_id in _find_duplicates([channel.id for channel in loop.channels]):
        yield f"channels[{format_value(channel_id)}].id", channel_id, "must be unique in the loop"
    own_resources = set(loop.resources)
    for channel in loop.channels:
        if id(channel) in checked_ids and own_resources.issuperset(channel.resources or ()):
            continue
        checked_ids.add(id(channel))
        for field, value, requirement in _check_channel(channel, loop):
            yield f"channels[{format_value(channel.id)}].{field}", value, requirement


def _check_inventory_fields(loop: Loop) -> _Violations:
    for key, value in loop.labels.items():
        if not (0 < len(key) <= MAX_LABEL_LENGTH and key.isprintable()):
            yield "a key of labels", key, f"must be 1 to {MAX_LABEL_LENGTH} printable characters"
        elif len(value) > MAX_LABEL_LENGTH or not value.isprintable():
            yield (
                f"labels[{format_value(key)}]",
                value,
                f"must be at most {MAX_LABEL_LENGTH} printable characters",
            )
    if loop.replaces is not None and (loop.replaces == loop.id or not is_valid_identifier(loop.replaces)):
        yield "replaces", loop.replaces, "must be the id of another loop"


def _check_loop_timing(loop: Loop, settings: Settings) -> _Violations:
    yield from _check_durations(loop, "trial_seconds", "max_hold_seconds")
    yield from _check_durations(loop, "max_apply_seconds", "min_dwell_seconds", allow_zero=True)
    yield from _check_positive(loop, "max_pushes_per_day")
    hold_cap = loop.get_max_hold_seconds(settings)
    if loop.trial_seconds is not None or loop.max_hold_seconds is not None:
        yield from _check_hold_cap(hold_cap, loop.get_trial_seconds(settings))
    if 0 < hold_cap <= loop.min_dwell_seconds:
        yield "min_dwell_seconds", loop.min_dwell_seconds, f"must be below max_hold_seconds ({hold_cap:g})"


def _check_hold_cap(max_hold_seconds: float, trial_seconds: float) -> _Violations:
    if 0 < max_hold_seconds < MIN_TRIALS_PER_HOLD * trial_seconds < math.inf:
        requirement = f"must be at least {MIN_TRIALS_PER_HOLD} times trial_seconds ({trial_seconds:g})"
        yield "max_hold_seconds", max_hold_seconds, requirement


def _check_parameter(parameter: Parameter) -> _Violations:
    yield from _check_finite(parameter, "low", "neutral", "high")
    yield from _check_positive(parameter, "max_slew_rate")
    low, neutral, high = parameter.low, parameter.neutral, parameter.high
    if low >= high:
        yield "low", low, f"must be below high ({high})"
    elif neutral < low or neutral > high:
        yield "neutral", neutral, f"must be from low ({low}) to high ({high})"


def _check_probes(loop: Loop) -> _Violations:
    push_values: list[dict[str, float]] = []
    for index, probe in enumerate(loop.probes):
        if unknown_names := [name for name in probe if name not in loop.parameters]:
            yield (
                f"probes[{index}]",
                probe,
                f"{format_value(unknown_names[0])} is not a parameter of the loop",
            )
            continue
        values = loop.compute_push_values(index)
        if values == loop.get_neutral_values():
            yield f"probes[{index}]", probe, "must move at least 1 parameter from neutral"
        elif values in push_values:
            yield f"probes[{index}]", probe, "must differ from the earlier probes"
        push_values.append(values)


def _check_channel(channel: Channel, loop: Loop) -> _Violations:
    yield from _check_name("id", channel.id)
    yield from _check_labels(channel, "unit")
    yield from _check_durations(channel, "lag_seconds", "max_lag_seconds", allow_zero=True)
    yield from _check_finite(channel, "min", "max")
    yield from _check_positive(channel, "min_effect_absolute")
    if channel.min is not None and channel.max is not None and channel.min >= channel.max:
        yield "min", channel.min, f"must be below max ({channel.max})"
    if channel.kind == "counter" and channel.has_guardrail:
        yield "kind", channel.kind, "must not have min or max; guard its rate as a channel of its own"
    if channel.resources:
        yield from _check_references("resources", channel.resources, loop.resources, "the loop's resources")
    elif channel.resources is not None:
        yield "resources", [], "must name at least 1 resource; omit it for all of the loop's resources"


def _check_identifier(identifier: str) -> _Violations:
    if not is_valid_identifier(identifier):
        requirement = (
            f"must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '_', '.', '-' or '/', in at most "
            f"{MAX_ID_SEGMENTS} parts between slashes, each of which starts with a letter, a digit or '_'"
        )
        yield "id", identifier, requirement


def _check_name(field: str, name: str) -> _Violations:
    if not (0 < len(name) <= MAX_NAME_LENGTH and name.isprintable() and name == name.strip()):
        yield field, name, f"must be 1 to {MAX_NAME_LENGTH} printable characters without surrounding spaces"


def _check_labels(entry: object, *fields: str) -> _Violations:
    for field in fields:
        text = getattr(entry, field)
        if len(text) > MAX_NAME_LENGTH or not text.isprintable():
            yield field, text, f"must be at most {MAX_NAME_LENGTH} printable characters"


def _check_references(
    field: str, references: Sequence[str], known: Collection[str], scope: str
) -> _Violations:
    for index, reference in enumerate(references):
        if reference not in known:
            yield f"{field}[{index}]", reference, f"must be one of {scope}"
    for reference in _find_duplicates(references):
        yield field, list(references), f"must not repeat {format_value(reference)}"


def _check_finite(entry: object, *fields: str) -> _Violations:
    for field in fields:
        if (value := getattr(entry, field)) is not None and not math.isfinite(value):
            yield field, value, "must be finite"


def _check_positive(entry: object, *fields: str) -> _Violations:
    for field in fields:
        if (value := getattr(entry, field)) is not None and not 0 < value < 2**63:
            yield field, value, "must be above 0 and finite (below 2**63)"


def _check_durations(entry: object, *fields: str, allow_zero: bool = False) -> _Violations:
    for field in fields:
        value = getattr(entry, field)
        if value is not None and not (0 < value <= MAX_DURATION_SECONDS or (allow_zero and value == 0)):
            lower_bound = "at least 0" if allow_zero else "above 0"
            yield field, value, f"must be {lower_bound} and at most {MAX_DURATION_SECONDS} seconds"


def _find_duplicates(values: Sequence[str]) -> list[str]:
    if len(set(values)) == len(values):
        return []
    return [value for value, count in Counter(values).items() if count > 1]
