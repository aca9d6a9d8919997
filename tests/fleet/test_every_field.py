"""Changes each field of the fleet model in turn: between sweeps, during a sweep and after a diagnosis."""

import asyncio
import functools
import operator
from typing import NamedTuple

import msgspec
import pytest

from tests.fleet.changing_plant import FULL_RANGE, HOUR, ChangingPlant, build_channel, build_parameter
from vantra.fleet import model
from vantra.fleet.difference import compute_difference
from vantra.fleet.risks import list_risky_changes

FIRST_ALERT = [("coupling", "first")]
SENDER, RECEIVERS = ("sender",), ("first", "second")


class Change(NamedTuple):
    """New values by their path in `loops` or `fleet`, and what they do. `first` is the harmed receiver."""

    values: dict[tuple, object]
    is_risky: bool = False
    is_verdict_outdated: bool = False  # Of both pairs. Their evidence is then discarded.
    is_limit_outdated: bool = False
    restores_alert: bool = False  # Of a harm that the limit had removed.
    keeps_alert: bool = True  # Of a harm that no limit has removed.
    keeps_range: bool = True
    has_pairs: bool = True


def change_setting(name, value, **expected):
    return Change({("settings", name): value}, **expected)


def change_sender(*path, value, **expected):
    return Change({("sender", *path): value}, **expected)


def change_channel(name, value, **expected):
    return Change({(receiver, "channels", 0, name): value for receiver in RECEIVERS}, **expected)


RISKY = {"is_risky": True}
OUTDATED = {"is_verdict_outdated": True, "is_limit_outdated": True}
UNBOUNDED = OUTDATED | {"restores_alert": True}  # The curves may understate the harm.
NO_PAIRS = RISKY | {"is_limit_outdated": True, "keeps_alert": False, "keeps_range": False, "has_pairs": False}
CHANGES = {
    "Fleet.resources": Change({("resources",): [{"id": x} for x in "rst"]}),
    "Fleet.loops": Change({("first",): None, ("second",): None}, **NO_PAIRS),
    "Fleet.settings": Change({("settings",): {}}),
    "Settings.trial_seconds": change_setting("trial_seconds", 16, **RISKY, **UNBOUNDED),
    "Settings.lease_seconds": change_setting("lease_seconds", 120, **RISKY),
    "Settings.false_alarm_rate": change_setting("false_alarm_rate", 0.0005),
    "Settings.min_effect": change_setting("min_effect", 3, **UNBOUNDED),
    "Settings.detection_probability": change_setting("detection_probability", 0.95),
    "Settings.max_hold_seconds": change_setting("max_hold_seconds", 2400, **RISKY),
    "Settings.min_rest_seconds": change_setting("min_rest_seconds", 600, **RISKY),
    "Settings.max_held_fraction": change_setting("max_held_fraction", 0.9),
    "Settings.max_concurrent_pushes": change_setting("max_concurrent_pushes", 1),
    "Settings.exclusion_groups": change_setting("exclusion_groups", [["r", "s"]]),
    "Settings.max_release_seconds": change_setting("max_release_seconds", 1800),
    "Resource.id": Change(
        {("resources", 0, "id"): "t"} | {(x, "resources", 0): "t" for x in SENDER + RECEIVERS},
        **RISKY,
        **UNBOUNDED,
    ),
    "Resource.kind": Change({("resources", 0, "kind"): "feed"}),
    "Loop.id": Change({(x, "id"): f"new-{x}" for x in RECEIVERS}, **NO_PAIRS),
    "Loop.resources": change_sender("resources", value=["r", "s"], **RISKY, **OUTDATED),
    "Loop.channels": Change(
        {(x, "channels"): [build_channel(), build_channel("latency")] for x in RECEIVERS}, **UNBOUNDED
    ),
    "Loop.parameters": change_sender("parameters", "fan", value=build_parameter(), **RISKY, **UNBOUNDED),
    "Loop.probes": change_sender("probes", value=[{"load": "high"}], **OUTDATED),
    "Loop.kind": change_sender("kind", value="batch"),
    "Loop.owner": change_sender("owner", value="facilities"),
    "Loop.labels": change_sender("labels", value={"zone": "a"}),
    "Loop.replaces": change_sender("replaces", value="earlier"),
    "Loop.fenced_actuator": change_sender("fenced_actuator", value=True, **RISKY),
    "Loop.trial_seconds": Change({(x, "trial_seconds"): 16 for x in RECEIVERS}, **RISKY, **UNBOUNDED),
    "Loop.max_hold_seconds": change_sender("max_hold_seconds", value=2400, **RISKY),
    "Loop.max_apply_seconds": change_sender("max_apply_seconds", value=1, **RISKY),
    "Loop.min_dwell_seconds": change_sender("min_dwell_seconds", value=10),
    "Loop.max_pushes_per_day": change_sender("max_pushes_per_day", value=500),
    "Parameter.low": change_sender("parameters", "load", "low", value=-2, **RISKY, **OUTDATED),
    "Parameter.high": change_sender("parameters", "load", "high", value=0.9, **OUTDATED),
    "Parameter.neutral": change_sender(
        "parameters", "load", "neutral", value=-0.05, keeps_range=False, **RISKY, **UNBOUNDED
    ),
    "Parameter.max_slew_rate": change_sender("parameters", "load", "max_slew_rate", value=10),
    "Channel.id": change_channel("id", "power", keeps_alert=False, **RISKY, **OUTDATED),
    "Channel.resources": change_channel("resources", ["r"], **RISKY, **UNBOUNDED),
    "Channel.goal": change_channel("goal", "maximize", is_limit_outdated=True, restores_alert=True),
    "Channel.kind": change_channel("kind", "gauge", **UNBOUNDED),
    "Channel.lag_seconds": change_channel("lag_seconds", 1, **UNBOUNDED),
    "Channel.max_lag_seconds": change_channel("max_lag_seconds", 2, **UNBOUNDED),
    "Channel.min": change_channel("min", -1000),
    "Channel.max": change_channel("max", 1000),
    "Channel.unit": change_channel("unit", "kVA", **UNBOUNDED),
    "Channel.min_effect_absolute": change_channel("min_effect_absolute", 3, **UNBOUNDED),
}
for_each_field = pytest.mark.parametrize("field", CHANGES)


@pytest.fixture
def plant(field):
    plant = ChangingPlant()
    plant.has_readback = field == "Parameter.max_slew_rate"  # An agent refuses to ramp without it.
    plant.fleet = {"resources": [{"id": "r"}, {"id": "s"}], "settings": {"lease_seconds": 100}}
    for receiver in RECEIVERS:
        plant.loops[receiver]["resources"].append("s")
        plant.get_channel(receiver)["max_lag_seconds"] = 1
    return plant


def edit_fleet(plant, change):
    for (*parents, key), value in change.values.items():
        root = plant.loops if [*parents, key][0] in SENDER + RECEIVERS else plant.fleet
        functools.reduce(operator.getitem, parents, root)[key] = value


async def apply_change(plant, change):
    if None in change.values.values():
        await plant.apply_fleet(omitted_loops=RECEIVERS)
    else:
        edit_fleet(plant, change)
        await plant.apply_fleet()


async def list_verdicts(plant):
    rows = (await plant.send_request(lambda node: node.maps.list_verdicts())).items
    pairs = [await plant.get_pair(row.receiver) for row in rows]
    return [(pair.verdict.coupled, pair.verdict.is_outdated) for pair in pairs]


async def assert_current_map(plant):
    assert [(await plant.get_pair(receiver)).reason for receiver in RECEIVERS] == [None, None]
    assert await list_verdicts(plant) == [(True, False), (False, False)]
    assert await plant.list_alerts() == FIRST_ALERT


def test_every_field_has_a_change():
    structs = [x for x in vars(model).values() if isinstance(x, type) and issubclass(x, msgspec.Struct)]
    assert CHANGES.keys() == {f"{x.__name__}.{name}" for x in structs for name in x.__struct_fields__}


@for_each_field
def test_confirmation(plant, field):
    old, change = plant.build_fleet(), CHANGES[field]
    if None not in change.values.values():
        edit_fleet(plant, change)
    new = plant.build_fleet(RECEIVERS if None in change.values.values() else ())
    assert old != new
    assert bool(compute_difference(old, new).removed_loops or list_risky_changes(old, new)) == change.is_risky


@for_each_field
def test_change_between_sweeps(plant, field):
    change = CHANGES[field]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await assert_current_map(plant)
        await apply_change(plant, change)
        expected = [(x, change.is_verdict_outdated) for x in (True, False)]
        assert await list_verdicts(plant) == expected * change.has_pairs
        assert await plant.list_alerts() == FIRST_ALERT * change.keeps_alert
        if change.has_pairs:
            await plant.run_sweep()
            await assert_current_map(plant)


@for_each_field
def test_change_during_a_sweep(plant, field):
    change = CHANGES[field]
    plant.add_slow_channel("second", 0.9)

    @plant.run_script
    async def run_test():
        await plant.deployment.start_sweep()
        await plant.pause_with_evidence("second")
        await apply_change(plant, change)
        has_evidence = bool((await plant.load_state("second")).estimates)
        assert has_evidence == (change.has_pairs and not change.is_verdict_outdated)
        if change.has_pairs:
            await plant.resume_sweep()
            await assert_current_map(plant)


@for_each_field
def test_change_after_a_diagnosis(plant, field):
    change = CHANGES[field]

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        narrowed_range = plant.get_range()
        assert narrowed_range[1] < 0.15
        await apply_change(plant, change)
        limit = await plant.get_limit()
        assert (limit.is_outdated, limit.is_complete) == (
            change.is_limit_outdated,
            not (change.is_verdict_outdated or field == "Loop.id"),
        )
        assert await plant.list_alerts() == FIRST_ALERT * change.restores_alert
        await asyncio.sleep(HOUR / 2)
        assert plant.get_range() == (narrowed_range if change.keeps_range else FULL_RANGE)
