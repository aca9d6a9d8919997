"""The maps of the third-party plants agree with those plants' own models."""

from examples.plants.heaters import HeaterPlant
from examples.plants.power_grid import GridPlant
from examples.plants.power_grid_curves import compare_curves, diagnose_grid
from examples.plants.runner import compare_map, map_in_virtual_time


def test_both_heaters_warm_each_other():
    comparison = compare_map(*map_in_virtual_time(HeaterPlant, seed=1))
    assert comparison.is_correct, comparison
    assert comparison.coupled_count == 2
    assert comparison.max_effect_error < 0.25


def test_slow_heater_is_not_listed_as_a_rate():
    _, verdicts = map_in_virtual_time(HeaterPlant, seed=7)
    assert {effect.horizon_seconds for verdict in verdicts for effect in verdict.effects} == {None}


def test_loads_are_coupled_only_within_their_feeder():
    plant, verdicts = map_in_virtual_time(GridPlant, seed=1)
    comparison = compare_map(plant, verdicts)
    assert comparison.is_correct, comparison
    assert len(verdicts) == 15 * 14
    feeders = {(verdict.sender[:6], verdict.receiver[:6]) for verdict in verdicts if verdict.coupled}
    assert feeders == {("load-R", "load-R"), ("load-C", "load-C")}
    assert comparison.median_effect_error < 0.15


def test_response_curves_agree_with_the_solver():
    comparison = compare_curves(diagnose_grid(seed=1, senders=("load-R15", "load-R18", "load-C12")))
    assert comparison.curve_count >= 15
    assert comparison.coverage >= 0.9
    assert comparison.max_harm_at_limits <= 1.25
