"""Draws a small fleet and a list of faults from one seed."""

import dataclasses
import math
import random
from collections.abc import Sequence
from enum import StrEnum, auto

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Settings
from vantra.simulation.churn import Lifetime, copy_loops
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.scenario import FleetChange, Scenario


class Kind(StrEnum):
    PAUSE = auto()
    CRASH = auto()
    PARTITION = auto()
    INBOUND_PARTITION = auto()
    OUTBOUND_PARTITION = auto()
    MESSAGE_FAULTS = auto()  # Lost, late, repeated and reordered; at the store, unknown outcomes.
    CONNECTION_RESET = auto()
    STORE_PARTITION = auto()  # A coordinator still reaches its agents.
    STORE_FULL = auto()
    CLOCK_STEP = auto()  # Of the monotonic clock.
    CLOCK_RATE = auto()
    WALL_CLOCK_STEP = auto()
    WRITE_REJECT = auto()
    WRITE_FAIL = auto()
    WRITE_HANG = auto()
    WRITE_LATE = auto()
    READ_FAIL = auto()
    READ_HANG = auto()
    READ_NAN = auto()
    SLOW_TRIAL = auto()
    OWNER_ABORT = auto()
    EMERGENCY_STOP = auto()
    RESTORE = auto()  # At the fault's end, the cluster restarts from a backup taken at its start.
    DUPLICATE_PROCESS = auto()  # On another machine, with the loop's credential. One of the two survives.
    STATE_LOSS = auto()  # The machine is destroyed with its watchdog, and replaced at the fault's end.
    SECOND_WRITER = auto()  # Only on a loop with read-back, since no other can notice it.
    DISK_LOSS = auto()  # A coordinator crashes, and returns without its copies of evidence.
    READBACK_FAIL = auto()
    READBACK_HANG = auto()
    READBACK_SLOW = auto()


TUNER_KINDS = (Kind.DUPLICATE_PROCESS, Kind.STATE_LOSS, Kind.SECOND_WRITER)
READBACK_KINDS = (Kind.READBACK_FAIL, Kind.READBACK_HANG, Kind.READBACK_SLOW)


class Target(StrEnum):
    LOOP = auto()  # The loop of the trigger: a sender or a receiver at that step of the protocol.
    RECEIVER = auto()  # A loop that is at neutral.
    COORDINATOR = auto()  # The one that serves the loop of the trigger.
    LEADER = auto()
    OWNER = auto()  # A coordinator that owns partitions.
    ALL_COORDINATORS = auto()
    STORE_MEMBER = auto()
    ALL_STORE_MEMBERS = auto()


PUSH_TRIGGER = "push"  # A write under a token takes effect.
PLAN_TRIGGER = (
    "plan"  # The round counter changes, as just before a save. Every other trigger names a message.
)
_TRIGGERS = (
    *("Assignment", "AcquireLease", "LeaseGranted", "RenewLease", "ReleaseLease", "SubmitObservation"),
    *[PUSH_TRIGGER] * 3,
)
_LOOPS = (Target.LOOP, Target.LOOP, Target.RECEIVER)
_COORDINATORS = (Target.COORDINATOR, Target.LEADER, Target.ALL_COORDINATORS)
_HOSTS = (*_LOOPS, *_LOOPS, *_COORDINATORS, Target.STORE_MEMBER, Target.ALL_STORE_MEMBERS)
# The relative frequency and the possible targets of each kind; the default is (1, _LOOPS).
_KIND_TABLE = {
    Kind.PAUSE: (6, _HOSTS),
    Kind.CRASH: (6, _HOSTS),
    Kind.PARTITION: (3, _HOSTS),
    Kind.INBOUND_PARTITION: (2, _HOSTS),
    Kind.OUTBOUND_PARTITION: (2, _HOSTS),
    Kind.MESSAGE_FAULTS: (5, _HOSTS),
    Kind.STORE_PARTITION: (1, _COORDINATORS),
    Kind.STORE_FULL: (1, (Target.ALL_STORE_MEMBERS,)),
    Kind.CLOCK_STEP: (1, (*_LOOPS, Target.COORDINATOR, Target.LEADER)),
    Kind.CLOCK_RATE: (1, (*_LOOPS, Target.COORDINATOR, Target.LEADER)),
    Kind.WALL_CLOCK_STEP: (1, _COORDINATORS),
    Kind.EMERGENCY_STOP: (2, (Target.COORDINATOR,)),
    Kind.RESTORE: (1, (Target.LEADER,)),
    Kind.DISK_LOSS: (1, _COORDINATORS),
}
# Within a guard time, within a lease, beyond a lease, and beyond a hold cap.
_DURATION_RANGES = ((0.2, 8.0), (8.0, 90.0), (90.0, 300.0), (90.0, 300.0), (300.0, 2400.0))


class Fault(msgspec.Struct, frozen=True):
    """Starts `delay_seconds` after the first `trigger` from `earliest_time` on."""

    kind: Kind
    target: Target
    trigger: str
    duration_seconds: float
    earliest_time: float = 0.0
    delay_seconds: float = 0.0
    severity: float = 1.0  # From -1 to 1. Scales a clock error or the probabilities of message faults.
    group_index: int | None = None  # The data group that stands for the store in its kind and its target.


class SafetyKind(StrEnum):
    """Sequences of faults and operator's actions. Only `generate_safety_schedule` draws them."""

    DELAYED_VIOLATION = auto()  # A guardrail is violated up to two trials after a push.
    VIOLATION_ON_FULL_STORE = auto()
    STOPS_ACROSS_PARTITION = auto()
    FLEET_CHANGE_AFTER_BACKUP = auto()


GUARDRAIL_LIMIT = 1e6  # Only an injected reading exceeds it.


class SafetyFault(msgspec.Struct, frozen=True):
    kind: SafetyKind
    duration_seconds: float
    fraction: float  # From 0 to 1. Scales a delay, or selects a variant.


class ChangeKind(StrEnum):
    """Only `generate_change_schedule` draws them."""

    ADD = auto()
    REMOVE = auto()  # The tuner ends first.
    EVICT = auto()  # The loop leaves the fleet first, and its tuner ends later.
    MOVE = auto()  # To another resource of the same kind.
    TIGHTEN = auto()  # The range of each parameter.
    LOOSEN = auto()
    EDIT = auto()  # A guardrail that is never reached.


class Step(StrEnum):
    """Where in the protocol a change arrives."""

    PULSE = auto()
    TRAIN = auto()
    QUARANTINE = auto()  # Of a sender that a fault stops in its pulse.
    FAILOVER = auto()  # Of a leader that a fault stops during a pulse.
    ANALYSIS = auto()
    MESSAGE = auto()  # Any of the assignment's and the lease's.


class ChangeFault(msgspec.Struct, frozen=True):
    """Arrives at the first `step` from `earliest_time` on."""

    kind: ChangeKind
    step: Step
    earliest_time: float = 0.0
    targets_neighbor: bool = False  # Of the loop that is at `step`, instead of that loop.
    fraction: float = 0.0  # From 0 to 1. Scales the delay within the step.


@dataclasses.dataclass(frozen=True)
class ScheduledInvestigation:
    loop: str
    delay_seconds: float  # From the start of the loop's next hold.
    duration_seconds: float  # It is cancelled then.


@dataclasses.dataclass(frozen=True)
class FaultSchedule:
    seed: int
    scenario: Scenario
    faults: tuple[Fault, ...]
    node_count: int = 3
    watchdog_loops: tuple[str, ...] = ()
    # If there are any, a diagnosis of all couplings follows the sweep. Their times count from its start.
    diagnosis_faults: tuple[Fault, ...] = ()
    safety_faults: tuple[SafetyFault, ...] = ()
    # The loops that the scenario's `changes` add are spares, which only these add.
    change_faults: tuple[ChangeFault, ...] = ()
    partition_loop_count: int | None = None  # It forces a cut into partitions of this size.
    group_count: int = 0  # Of data groups.
    investigations: tuple[ScheduledInvestigation, ...] = ()  # They run in turn, from the sweep's start on.


def generate_schedule(seed: int) -> FaultSchedule:
    rng, tuner_rng = random.Random(f"{seed}/schedule"), random.Random(f"{seed}/tuners")
    scenario = _generate_small_scenario(seed, rng)
    faults = _generate_faults(scenario.fleet.settings, rng, tuner_rng)
    faults += _generate_disk_losses(scenario.fleet.settings, random.Random(f"{seed}/disks"))
    watchdog_loops = tuple(loop.id for loop in scenario.fleet.loops if loop.parameters and rng.random() < 0.3)
    node_count = rng.choice((3, 3, 3, 5))
    diagnosis_faults = (
        _generate_faults(scenario.fleet.settings, rng, tuner_rng) if rng.random() < 0.25 else ()
    )
    return FaultSchedule(seed, scenario, faults, node_count, watchdog_loops, diagnosis_faults)


def generate_readback_schedule(seed: int) -> FaultSchedule:
    """Give every agent a read-back, and add its faults to those of `generate_schedule`."""
    schedule, rng = generate_schedule(seed), random.Random(f"{seed}/read-backs")
    scenario = schedule.scenario
    plant = replace(scenario.plant, readback_loops=tuple(x.id for x in scenario.fleet.loops if x.parameters))
    times = [fault.earliest_time for fault in rng.choices(schedule.faults, k=rng.randint(3, 8))]
    faults = (*schedule.faults, *(_generate_fault(READBACK_KINDS, time, rng) for time in times))
    return dataclasses.replace(schedule, scenario=dataclasses.replace(scenario, plant=plant), faults=faults)


def generate_change_schedule(seed: int) -> FaultSchedule:
    """Add fleet changes to the sweep of `generate_schedule`. A restore would roll them back."""
    return _add_changes(generate_schedule(seed))


def generate_partitioned_schedule(seed: int) -> FaultSchedule:
    """Cut a larger fleet into tiny partitions, and add failures of leaders and owners.

    Some have limits or fleet changes.
    """
    schedule, rng = generate_schedule(seed), random.Random(f"{seed}/partitions")
    scenario = _generate_small_scenario(
        seed, rng, loop_count_range=(16, 28), resource_multipliers=(15, 25, 35)
    )
    settings = scenario.fleet.settings
    settings = replace(settings, max_concurrent_pushes=rng.choice((None, None, None, 2, 4)))
    round_seconds = settings.max_hold_seconds + settings.min_rest_seconds
    failovers = (
        replace(
            _generate_fault((Kind.PAUSE, Kind.CRASH, Kind.PARTITION), rng.uniform(0, 6 * round_seconds), rng),
            target=Target.LEADER,
            duration_seconds=rng.uniform(150, 600),  # A simulated failover takes 100 s.
        )
        for _ in range(rng.randint(2, 4))
    )
    owner_faults = _generate_owner_faults(round_seconds, random.Random(f"{seed}/owners"))
    schedule = dataclasses.replace(
        schedule,
        scenario=dataclasses.replace(scenario, fleet=replace(scenario.fleet, settings=settings)),
        faults=(*schedule.faults, *failovers, *owner_faults),
        watchdog_loops=(),
        partition_loop_count=rng.randint(3, 6),
    )
    return _add_changes(schedule) if rng.random() < 0.3 else schedule


def add_investigations(schedule: FaultSchedule) -> FaultSchedule:
    """Investigate some loops during the sweep, which preempts parts of its rounds.

    Half of the fleets lose their forced partitions, whose rounds are mostly too small to go on.
    """
    rng, fleet = random.Random(f"{schedule.seed}/investigations"), schedule.scenario.fleet
    investigations = tuple(
        ScheduledInvestigation(x.id, rng.uniform(0, 600), rng.uniform(0, 3600))
        for x in rng.sample(fleet.loops, min(6, len(fleet.loops)))
    )
    loop_count = rng.choice((schedule.partition_loop_count, None))
    return dataclasses.replace(schedule, investigations=investigations, partition_loop_count=loop_count)


def add_data_groups(schedule: FaultSchedule) -> FaultSchedule:
    """Spread the receivers over 2 to 4 data groups, and add outages of one group and of its members."""
    rng, settings = random.Random(f"{schedule.seed}/data groups"), schedule.scenario.fleet.settings
    group_count, round_seconds = rng.randint(2, 4), settings.max_hold_seconds + settings.min_rest_seconds
    members = (Target.STORE_MEMBER, Target.ALL_STORE_MEMBERS, Target.ALL_STORE_MEMBERS)
    targets = {
        **dict.fromkeys((Kind.PAUSE, Kind.CRASH, Kind.PARTITION, Kind.OUTBOUND_PARTITION), members),
        Kind.MESSAGE_FAULTS: members,
        Kind.STORE_PARTITION: _COORDINATORS,
        Kind.STORE_FULL: (Target.ALL_STORE_MEMBERS,),
    }

    def add_faults(faults: tuple[Fault, ...]) -> tuple[Fault, ...]:
        for _ in range(rng.randint(3, 8)):
            fault = _generate_fault(list(targets), rng.uniform(0, 4 * round_seconds), rng)
            trigger = rng.choice((fault.trigger, "SubmitObservation"))
            target, index = rng.choice(targets[fault.kind]), rng.randrange(group_count)
            faults += (replace(fault, trigger=trigger, target=target, group_index=index),)
        return faults

    return dataclasses.replace(
        schedule,
        group_count=group_count,
        faults=add_faults(schedule.faults),
        diagnosis_faults=schedule.diagnosis_faults and add_faults(schedule.diagnosis_faults),
    )


def _generate_owner_faults(round_seconds: float, rng: random.Random) -> list[Fault]:
    """Most start between the allocation of a round id and the save, and outlast the owner's grace."""
    kinds = (
        Kind.PAUSE,
        Kind.CRASH,
        Kind.PARTITION,
        Kind.STORE_PARTITION,
        Kind.INBOUND_PARTITION,
        Kind.MESSAGE_FAULTS,
    )
    return [
        Fault(
            rng.choice(kinds),
            Target.OWNER,
            PLAN_TRIGGER,
            rng.uniform(200, 1500),
            rng.uniform(0, 6 * round_seconds),
            rng.uniform(0, 0.02),
            rng.random(),
        )
        for _ in range(rng.randint(3, 6))
    ]


def _add_changes(schedule: FaultSchedule) -> FaultSchedule:
    rng = random.Random(f"{schedule.seed}/fleet changes")
    settings = schedule.scenario.fleet.settings
    round_seconds = settings.max_hold_seconds + settings.min_rest_seconds
    changes: list[ChangeFault] = []
    for _ in range(rng.randint(2, 6)):  # In bursts, so that a change may find another one pending.
        time, step = rng.uniform(0, 4 * round_seconds), rng.choice(list(Step))
        changes += [
            ChangeFault(rng.choice(list(ChangeKind)), step, time, rng.random() < 0.4, rng.random())
            for _ in range(rng.randint(1, 3))
        ]
    spare_count = sum(change.kind is ChangeKind.ADD for change in changes)
    return dataclasses.replace(
        schedule,
        scenario=add_spare_loops(schedule.scenario, spare_count, rng),
        faults=tuple(fault for fault in schedule.faults if fault.kind is not Kind.RESTORE),
        diagnosis_faults=(),
        change_faults=tuple(changes),
    )


def add_spare_loops(scenario: Scenario, count: int, rng: random.Random) -> Scenario:
    """Copy `count` loops. Two tuners that move a guardrail's channel would exceed it while they explore."""
    guardrails = {(x.id, c.id) for x in scenario.fleet.loops for c in x.channels if c.has_guardrail}
    guarded_ids = {x.sender for x in scenario.plant.couplings if (x.receiver, x.channel) in guardrails}
    lifetimes = {loop.id: [Lifetime(loop.id, -math.inf, math.inf)] for loop in scenario.fleet.loops}
    additions = []
    for loop_id in rng.choices(sorted(lifetimes.keys() - guarded_ids), k=count):
        lifetimes[loop_id].append(Lifetime(f"{loop_id}.{len(lifetimes[loop_id])}", 0.0, math.inf))
        additions.append(FleetChange(0.0, "add", lifetimes[loop_id][-1].loop_id))
    scenario = copy_loops(scenario, lifetimes)
    return dataclasses.replace(scenario, plant=replace(scenario.plant, changes=tuple(additions)))


def generate_safety_schedule(seed: int) -> FaultSchedule:
    """At most three violations keep each amplitude above the least one."""
    rng = random.Random(f"{seed}/safety schedule")
    options = GeneratorOptions(
        loop_count=rng.randint(5, 8), seed=seed, resource_multiplier=5, coupled_fraction=0.1
    )
    scenario = generate_scenario(options)
    # An offline guardrail prevents every grant, so the sender that joins after a backup has none.
    senders = [x for x in scenario.fleet.loops if x.parameters]
    unguarded = rng.choice([x for x in senders if not x.fenced_actuator] or senders)
    loops = tuple(
        replace(loop, fenced_actuator=False)
        if loop is unguarded
        else replace(loop, channels=tuple(replace(x, max=GUARDRAIL_LIMIT) for x in loop.channels))
        for loop in scenario.fleet.loops
    )
    kinds = [SafetyKind.VIOLATION_ON_FULL_STORE, SafetyKind.STOPS_ACROSS_PARTITION]
    kinds += [SafetyKind.DELAYED_VIOLATION] * 2
    rng.shuffle(kinds)
    if rng.random() < 0.5:
        kinds.insert(0, SafetyKind.FLEET_CHANGE_AFTER_BACKUP)
    return FaultSchedule(
        seed,
        dataclasses.replace(scenario, fleet=replace(scenario.fleet, loops=loops)),
        (),
        safety_faults=tuple(SafetyFault(kind, rng.uniform(60, 600), rng.random()) for kind in kinds),
    )


def _generate_faults(settings: Settings, rng: random.Random, tuner_rng: random.Random) -> tuple[Fault, ...]:
    round_seconds = settings.max_hold_seconds + settings.min_rest_seconds
    kinds = [kind for kind in Kind if kind not in (*TUNER_KINDS, *READBACK_KINDS, Kind.DISK_LOSS)]
    faults: list[Fault] = []
    for _ in range(rng.randint(2, 8)):  # Faults come in bursts, so that they overlap.
        time = rng.uniform(0, 3 * round_seconds)
        faults += [_generate_fault(kinds, time + rng.uniform(0, 120), rng) for _ in range(rng.randint(1, 5))]
        for _ in range(tuner_rng.choice((0, 0, 0, 1, 2))):
            earliest_time = time + tuner_rng.uniform(0, 120)
            faults.append(_generate_fault((*TUNER_KINDS, Kind.RESTORE), earliest_time, tuner_rng))
    if any(fault.kind is Kind.EMERGENCY_STOP for fault in faults):  # A restore would roll the stop back.
        faults = [fault for fault in faults if fault.kind is not Kind.RESTORE]
    return tuple(faults)


def _generate_disk_losses(settings: Settings, rng: random.Random) -> tuple[Fault, ...]:
    round_seconds = settings.max_hold_seconds + settings.min_rest_seconds
    return tuple(
        _generate_fault((Kind.DISK_LOSS,), rng.uniform(0.5, 4) * round_seconds, rng)
        for _ in range(rng.choice((0, 0, 1, 2, 3)))
    )


def _generate_small_scenario(
    seed: int,
    rng: random.Random,
    loop_count_range: tuple[int, int] = (4, 9),
    resource_multipliers: Sequence[int] = (1, 5, 8),
) -> Scenario:
    def draw_fraction(probability: float, fraction: float, source: random.Random = rng) -> float:
        return fraction if source.random() < probability else 0.0

    tuner_rng = random.Random(f"{seed}/tuner options")
    options = GeneratorOptions(
        loop_count=rng.randint(*loop_count_range),
        seed=seed,
        resource_multiplier=rng.choice(resource_multipliers),
        coupled_fraction=0.1,
        mixed_channels=rng.random() < 0.3,
        mixed_trial_periods=rng.random() < 0.15,
        guardrail_fraction=draw_fraction(0.35, 0.25),
        equipment_limit_fraction=draw_fraction(0.25, 0.4),
        monitor_only_fraction=draw_fraction(0.2, 0.1),
        reactive_fraction=draw_fraction(0.1, 0.2),
        converged_fraction=draw_fraction(0.15, 0.4, tuner_rng),
        non_reporting_fraction=draw_fraction(0.25, 0.4, tuner_rng),
    )
    scenario = generate_scenario(options)
    settings = replace(
        scenario.fleet.settings,
        lease_seconds=rng.choice((45.0, 90.0, 90.0)),
        min_rest_seconds=rng.choice((300.0, 900.0)),
    )
    return dataclasses.replace(scenario, fleet=replace(scenario.fleet, settings=settings))


def _generate_fault(kinds: Sequence[Kind], earliest_time: float, rng: random.Random) -> Fault:
    table = {kind: _KIND_TABLE.get(kind, (1, _LOOPS)) for kind in kinds}
    [kind] = rng.choices(list(table), [weight for weight, _ in table.values()])
    return Fault(
        kind,
        target=rng.choice(table[kind][1]),
        trigger="Assignment" if kind is Kind.SLOW_TRIAL else rng.choice(_TRIGGERS),
        duration_seconds=rng.uniform(*rng.choice(_DURATION_RANGES)),
        earliest_time=earliest_time,
        # At once, within the trigger's store transaction, or in a later phase.
        delay_seconds=rng.choice((0.0, rng.uniform(0, 0.01), rng.uniform(0, 60))),
        severity=rng.uniform(-1, 1),
    )
