import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, build_fleet, build_loop
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.model import Channel
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.forecast import DurationBounds, compute_duration_bounds, forecast_completion
from vantra.planning.sweeps.overrun import Overrun, explain_channel, explain_limit
from vantra.planning.sweeps.workload import Workload, WorkloadModel


def measure_workload(loops, **settings):
    topology = Topology(build_fleet(loops, **settings))
    demands = {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in topology.loops}
    return topology, WorkloadModel(topology).measure_workload(demands)


@pytest.mark.parametrize("open_count", [999, 500])
def test_forecast_of_a_diagnosis_is_its_workload_however_many_pairs_are_closed(open_count):
    effort = ComponentEffort(open_count, held_seconds=100.0, peak_open_count=1000)
    workload = Workload(open_count, {"a": 1.0, "b": 2.0}, 4.0, [])
    assert forecast_completion(workload, effort, 10.0, DurationBounds(5.0, 7.0, 0.0), None) == (4.0, 3.0)


def test_senders_of_a_resource_take_turns_and_its_receivers_share_their_pulses():
    def measure_load(**settings):
        loops = [*map(build_loop, "abcd"), build_loop("x", "other"), build_loop("y", "other")]
        return measure_workload(loops, **settings)[1].push_load

    sender_seconds = measure_workload([*map(build_loop, "ab")])[1].receiver_seconds["a"]
    load, grouped_load = measure_load(), measure_load(exclusion_groups=(("feed", "other"),))
    assert load.resource == "feed"
    actual = load.resource_seconds, load.total_seconds, grouped_load.resource_seconds
    assert actual == pytest.approx([count * sender_seconds for count in (4, 6, 6)], rel=1e-3)


@pytest.mark.parametrize(
    ("fields", "settings", "expected"),
    [
        ({"max_pushes_per_day": 1}, {}, ("max_pushes_per_day", 2, "a")),
        ({}, {"max_held_fraction": 0.5}, ("max_held_fraction", 1.0, None)),
        ({}, {"max_concurrent_pushes": 1}, ("max_concurrent_pushes", 2, None)),
        ({}, {"max_concurrent_pushes": 3}, None),
    ],
)
def test_warning_names_a_limit_that_is_in_use(fields, settings, expected):
    topology, workload = measure_workload([build_loop("a", **fields), *map(build_loop, "bcd")], **settings)
    bounds = compute_duration_bounds(workload, ComponentEffort(0), HOUR, topology.settings)
    warning = explain_limit(topology, workload, bounds, Overrun(2 * DAY, DAY, 1.2, 0.6))
    assert (warning and (warning.setting, warning.value, warning.loop)) == expected


@pytest.mark.parametrize(
    ("slow_loops", "expected_setting", "expected_value"),
    [("c", "min_effect_absolute", 0.6), ("bc", "min_effect", 4.0)],
)
def test_warning_names_the_costliest_channel(slow_loops, expected_setting, expected_value):
    channels = (Channel("draw"), Channel("inlet", lag_seconds=300.0))
    loops = [build_loop(x, channels=channels[: 1 + (x in slow_loops)]) for x in "abc"]
    warning = explain_channel(*measure_workload(loops), Overrun(4 * DAY, DAY, 0.0, 0.0), 0.3)
    assert (warning.loop, warning.channel) == ("c", "inlet")
    assert (warning.setting, warning.value) == (expected_setting, expected_value)
    assert "A deadline of 96 hours would fit" in warning.message


def measure_push_seconds(slow_loops, lag_seconds):
    loops = [
        build_loop(x, channels=(Channel("draw", lag_seconds=lag_seconds * (x in slow_loops)),))
        for x in "abcd"
    ]
    return measure_workload(loops)[1].push_load.total_seconds


def test_projection_of_one_receiver_has_a_bounded_effect_on_the_load():
    assert (
        measure_push_seconds("", 0.0) < measure_push_seconds("a", 300.0) == measure_push_seconds("a", 900.0)
    )


def test_projections_of_most_receivers_are_not_bounded():
    assert measure_push_seconds("abc", 900.0) > 2 * measure_push_seconds("abc", 300.0)


def test_held_time_follows_the_open_requests_however_many_pairs_are_closed():
    workload = measure_workload([*map(build_loop, "abcd")])[1]
    effort = ComponentEffort(12, held_seconds=9000.0, peak_open_count=10_000, push_seconds=1000.0)
    forecast = forecast_completion(workload, effort, HOUR, DurationBounds(5.0, 0.0, 0.0), None)
    assert forecast.held_seconds == pytest.approx(9 * workload.push_load.total_seconds)
