import json

import pytest

from vantra.fleet.topology import Topology
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.ground_truth import compute_true_effects
from vantra.simulation.scenario import ScenarioError, load_scenario, save_scenario
from vantra.simulation.variations import mutate_couplings


def test_scenario_with_every_option_survives_saving_and_loading(tmp_path):
    (tmp_path / "noise.dat").write_text("0.5\n-1.25\n")
    options = GeneratorOptions(
        loop_count=60,
        harsh=True,
        trace_directory=tmp_path,
        faults=True,
        exact_effects=True,
        mixed_trial_periods=True,
        crowded_resources=(35, 20),
        guardrail_fraction=0.2,
        faulty_sensor_fraction=0.2,
        reactive_fraction=0.2,
        converged_fraction=0.2,
        non_reporting_fraction=0.2,
        unavailable_fraction=0.2,
        equipment_limit_fraction=0.2,
        monitor_only_fraction=0.2,
    )
    scenario = generate_scenario(options)
    save_scenario(scenario, tmp_path / "scenario")
    assert load_scenario(tmp_path / "scenario") == scenario == generate_scenario(options)
    members = Topology(scenario.fleet).receivers_by_resource
    assert (len(members["crowded-0"]), len(members["crowded-1"])) == (35, 20)


def test_exact_effects_leaves_marginal_pairs_only_at_min_effect():
    scenario = generate_scenario(GeneratorOptions(loop_count=100, exact_effects=True, single_channel=True))
    effects = [effect.noise_units for effect in compute_true_effects(scenario).values()]
    assert {round(effect, 3) for effect in effects if 2 <= effect < 3} == {2.0}


def test_mutation_adds_removes_and_changes_a_tenth_of_the_pairs(tmp_path):
    scenario = generate_scenario(GeneratorOptions(loop_count=200))
    save_scenario(mutate_couplings(scenario, seed=1), tmp_path)
    old, new = compute_true_effects(scenario), compute_true_effects(load_scenario(tmp_path))
    changed_count = sum(old[pair] != new[pair] for pair in old.keys() & new.keys())
    counts = [len(new.keys() - old.keys()), len(old.keys() - new.keys()), changed_count]
    assert sum(counts) == round(len(old) / 10)
    assert max(counts) - min(counts) <= 1


@pytest.mark.parametrize(
    ("section", "fields", "expected_message"),
    [
        ("channel", {"sigma": -1}, r"objective\.sigma is -1"),
        ("channel", {"sigam": 1}, r"objective: unknown field 'sigam'"),
        ("channel", {"tail_df": 2}, r"tail_df is 2"),
        ("channel", {"ar_seconds": 0}, r"ar_seconds is 0"),
        ("channel", {"trace": "absent.dat"}, r"absent\.dat"),
        ("coupling", {"sender": "unknown"}, r"couplings\[0\]\.sender is 'unknown'"),
        ("coupling", {"resource": "unknown"}, r"couplings\[0\]\.resource is 'unknown'"),
        ("coupling", {"shape": "dead_zone", "knee": 1}, r"couplings\[0\]\.knee is 1"),
    ],
)
def test_invalid_plant_names_the_field(tmp_path, section, fields, expected_message):
    save_scenario(generate_scenario(GeneratorOptions(loop_count=20)), tmp_path)
    plant = json.loads((tmp_path / "plant.json").read_text())
    entries = {
        "channel": next(iter(plant["channels"].values()))["objective"],
        "coupling": plant["couplings"][0],
    }
    entries[section].update(fields)
    (tmp_path / "plant.json").write_text(json.dumps(plant))
    with pytest.raises(ScenarioError, match=expected_message):
        load_scenario(tmp_path)


@pytest.mark.parametrize(
    "fields", [{"loop_count": 10**9}, {"reactive_fraction": float("nan")}, {"crowded_resources": (401,)}]
)
def test_invalid_option_is_named(fields):
    with pytest.raises(ScenarioError, match=next(iter(fields))):
        generate_scenario(GeneratorOptions(**fields))


def test_existing_fleet_is_not_overwritten(tmp_path):
    (tmp_path / "fleet.json").write_text("production")
    with pytest.raises(FileExistsError):
        save_scenario(generate_scenario(GeneratorOptions(loop_count=4)), tmp_path, overwrite=False)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["production"]
