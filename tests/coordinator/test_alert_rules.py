"""The transitions of a pair's alerts."""

import copy

import msgspec
import pytest
from msgspec.structs import replace

from tests.api.sample_map import FLEET, build_verdict
from vantra.coordinator.alerts.rules import ALERT_LIFETIME_SECONDS, compute_alerts
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ChannelBound, Effect


def build_topology(**receiver_fields):
    fleet = copy.deepcopy(FLEET)
    fleet["loops"][1] |= receiver_fields
    return Topology(msgspec.convert(fleet, Fleet))


TOPOLOGY = build_topology()


def create_verdict(effect, version=1, **fields):
    return replace(build_verdict("a", "b", "temperature", effect, version), **fields)


def apply_verdicts(*verdicts, topology=TOPOLOGY, alerts=(), now=1.0):
    for verdict in verdicts:
        alerts = compute_alerts(topology, alerts, verdict, [], now)
        assert compute_alerts(topology, alerts, verdict, [], now + 1) == alerts
    return alerts


def list_firing(alerts):
    return sorted((x.identity.kind.value, x.size) for x in alerts if x.resolved_at is None)


def test_harms_behind_a_helpful_first_effect_fire():
    verdict = create_verdict(-2.0)
    harms = (
        Effect("temperature", 1, 0.5, 0.01, 20.0),
        Effect("temperature", 0, 0.7, 0.01, 20.0, None, "variance"),
    )
    alerts = apply_verdicts(replace(verdict, effects=(verdict.effects[0], *harms)))
    assert list_firing(alerts) == [("coupling", 0.5), ("coupling", 0.7)]


def test_verdict_of_format_1_fires():
    assert list_firing(apply_verdicts(create_verdict(2.0, effects=()))) == [("coupling", 2.0)]


def test_small_steps_add_up_to_a_growth_and_each_growth_is_a_new_alert():
    alerts = apply_verdicts(create_verdict(1.0), create_verdict(1.2, 2))
    assert list_firing(alerts) == [("coupling", 1.2)]
    alerts = apply_verdicts(create_verdict(1.4, 3), alerts=alerts)
    assert list_firing(alerts) == [("coupling", 1.4), ("growth", 1.4)]
    alerts = apply_verdicts(create_verdict(3.0, 4), alerts=alerts)
    assert list_firing(alerts) == [("coupling", 3.0), ("growth", 3.0)] and len(alerts) == 3
    assert list_firing(apply_verdicts(create_verdict(1.0, 5), alerts=alerts)) == [("coupling", 1.0)]


def test_growth_counts_from_the_last_verdict_of_the_same_amplitude():
    for amplitudes in ((1.0, 0.5), (0.5, 1.0)):
        verdicts = [create_verdict(4 * x, version, amplitude=x) for version, x in enumerate(amplitudes, 1)]
        alerts, size = apply_verdicts(*verdicts), 4 * amplitudes[1]
        assert list_firing(alerts) == [("coupling", size)]
        alerts = apply_verdicts(create_verdict(2 * size, 3, amplitude=amplitudes[1]), alerts=alerts)
        assert list_firing(alerts) == [("coupling", 2 * size), ("growth", 2 * size)]


def test_only_a_bound_below_the_effect_resolves():
    weak_bound = create_verdict(0.0, 2, bounds=(ChannelBound("temperature", 5.0, 30.0),))
    alerts = apply_verdicts(create_verdict(2.0), weak_bound, create_verdict(0.0, 3, amplitude=0.5))
    assert list_firing(alerts) == [("coupling", 2.0)]
    alerts = apply_verdicts(create_verdict(0.0, 4), alerts=alerts)
    assert alerts and not list_firing(alerts)
    assert apply_verdicts(None, alerts=alerts, now=1 + ALERT_LIFETIME_SECONDS) == ()


def test_fleet_changes_move_or_resolve_alerts():
    verdict = create_verdict(2.0)
    alerts = apply_verdicts(verdict)
    moved = apply_verdicts(verdict, topology=build_topology(owner="power"), alerts=alerts)
    assert {x.identity.receiver_owner: x.resolved_at for x in moved} == {"facilities": 1.0, "power": None}
    reversed_goal = build_topology(channels=[{"id": "temperature", "goal": "maximize"}])
    assert not list_firing(apply_verdicts(verdict, topology=reversed_goal, alerts=alerts))
    assert not list_firing(apply_verdicts(None, alerts=alerts))


def create_harm(size, version=1, **fields):
    """Return a verdict with one effect, whose standard error is 0.1 and whose `min_effect` is 1."""
    effect = Effect("temperature", 0, size, 0.1, 20.0, min_effect=1.0)
    return create_verdict(size, version, effects=(effect,), **fields)


@pytest.mark.parametrize(
    ("sizes", "expected"),
    [
        ([0.95], []),
        ([1.05], [("coupling", 1.05)]),
        ([0.95, 1.25], []),
        ([0.95, 1.35], [("coupling", 1.35)]),
        ([-2.0, 1.05], []),
        ([1.05, 0.8], [("coupling", 0.8)]),
        ([1.05, 0.65], []),
        ([3.0, 0.95], []),
        ([3.0, 0.95, 1.05], []),
        ([0.3, 0.9], []),
    ],
)
def test_min_effect_separates_alerts_with_a_margin_for_repeated_estimates(sizes, expected):
    verdicts = [create_harm(size, version) for version, size in enumerate(sizes, 1)]
    assert list_firing(apply_verdicts(*verdicts)) == expected


@pytest.mark.parametrize(("size", "expected_count"), [(1.2, 0), (1.4, 1)])
def test_harm_after_an_uncoupled_verdict_fires_only_if_it_contradicts_the_bound(size, expected_count):
    verdict = create_harm(size, earlier_bounds=(ChannelBound("temperature", 1.0, 30.0),))
    assert len(list_firing(apply_verdicts(verdict))) == expected_count


def test_raised_min_effect_absolute_resolves():
    topology = build_topology(channels=[{"id": "temperature", "goal": "minimize", "min_effect_absolute": 5}])
    alerts = apply_verdicts(create_harm(2.0))
    assert not list_firing(apply_verdicts(create_harm(2.0), topology=topology, alerts=alerts))


def test_provisional_verdict_only_starts_a_clear_alert():
    alerts = apply_verdicts(create_harm(1.1, is_provisional=True))
    assert list_firing(alerts) == []
    assert list_firing(apply_verdicts(create_harm(1.1, 2), alerts=alerts)) == [("coupling", 1.1)]
    alerts = apply_verdicts(create_harm(2.0, is_provisional=True), create_harm(4.0, 2))
    assert list_firing(alerts) == [("coupling", 4.0)]
    alerts = apply_verdicts(create_harm(-4.0, 3, is_provisional=True), alerts=alerts)
    assert list_firing(alerts) == [("coupling", 4.0)]


def test_pair_that_is_shown_only_as_helpful_has_no_alert():
    assert list_firing(apply_verdicts(create_harm(2.0), create_harm(-2.0, 2))) == []


def test_removed_harm_has_no_alert_until_it_returns():
    verdict = create_harm(4.0, 2)
    alerts = apply_verdicts(create_harm(2.0), verdict)
    alerts = compute_alerts(TOPOLOGY, alerts, verdict, [], 2.0, [("temperature", "mean")])
    assert [x.resolved_at for x in alerts] == [2.0, 2.0]
    assert list_firing(apply_verdicts(verdict, alerts=alerts)) == [("coupling", 4.0)]


def test_growth_alert_moves_to_a_new_owner():
    grown = create_verdict(3.0, 2)
    alerts = apply_verdicts(create_verdict(1.0), grown)
    alerts = apply_verdicts(grown, topology=build_topology(owner="new-team"), alerts=alerts)
    assert list_firing(alerts) == [("coupling", 3.0), ("growth", 3.0)]
    assert {x.identity.receiver_owner for x in alerts if x.resolved_at is None} == {"new-team"}
