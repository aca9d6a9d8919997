"""`vantra scenario` and `vantra simulate`, through the command line."""

import dataclasses
import json
import os
import subprocess
import sys
from collections import Counter

import msgspec
import pytest

from vantra.simulation.run_record import load_run_record
from vantra.simulation.scenario import load_scenario
from vantra.simulation.virtual.runner import run_simulation

MAIN = "from vantra.cli.main import main; main()"


def run_vantra(*arguments, hash_seed="0", expected_status=0):
    command = [sys.executable, "-c", MAIN, *map(str, arguments)]
    environment = os.environ | {"PYTHONHASHSEED": hash_seed}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("simulation")
    run_vantra("scenario", "generate", path / "scenario", "--loops", 8, "--seed", 1, "--faults")
    run_vantra("simulate", path / "scenario", "--seed", 5, "--output", path / "first")
    return path


def test_run_record_has_no_violation(directory):
    score = json.loads(
        run_vantra("scenario", "score", directory / "scenario", directory / "first", "--json").stdout
    )
    assert (score["violations"], score["candidate_pairs"]) == ([], 56)
    assert score["detections"] > 0


def test_seed_reproduces_the_run_under_another_hash_seed(directory, tmp_path):
    run_vantra("simulate", directory / "scenario", "--seed", 5, "--output", tmp_path, hash_seed="1")
    assert load_run_record(tmp_path) == load_run_record(directory / "first")


def test_batched_reads_equal_reads_in_time_order(directory):
    record = run_simulation(load_scenario(directory / "scenario"), 5, batches_reads=False).build_record()
    expected = load_run_record(directory / "first")
    assert {fault.kind for fault in expected.faults} >= {"pause", "crash"}
    assert (record.verdicts, record.faults) == (expected.verdicts, expected.faults)
    # The row of an expired push is appended at the next access to the plant.
    assert Counter(record.actuations) == Counter(expected.actuations)


def test_later_sweep_uses_only_fresh_evidence(directory, tmp_path):
    run_vantra("scenario", "mutate", directory / "scenario", tmp_path / "changed", "--fraction", 0.5)
    run_vantra("simulate", tmp_path / "changed", "--previous", directory / "first", "--output", tmp_path)
    run_vantra("scenario", "score", tmp_path / "changed", tmp_path)
    last_token = max(verdict.token for verdict in load_run_record(directory / "first").verdicts)
    assert min(min(verdict.tokens) for verdict in load_run_record(tmp_path).verdicts) > last_token


def test_unavailable_loops_explore_throughout(directory):
    scenario = load_scenario(directory / "scenario")
    unavailable = {scenario.fleet.loops[0].id: "offline", scenario.fleet.loops[1].id: "excluded"}
    plant = msgspec.structs.replace(scenario.plant, faults=(), unavailable_loops=unavailable)
    result = run_simulation(dataclasses.replace(scenario, plant=plant), 0)
    available = {loop.id for loop in scenario.fleet.loops} - unavailable.keys()
    assert {row.loop for row in result.actuations if row.time > 60} == available
    assert {row.sender for row in result.verdicts} == {row.receiver for row in result.verdicts} == available


def test_invalid_previous_directory_is_reported_without_a_traceback(directory, tmp_path):
    arguments = ("simulate", directory / "scenario", "--previous", tmp_path, "--output", tmp_path / "run")
    assert run_vantra(*arguments, expected_status=1).stderr.startswith(f"error: {tmp_path} is not an output")


def test_report_names_the_scripted_detector(directory, tmp_path):
    arguments = "simulate", directory / "scenario", "--scripted-detector", "--output", tmp_path
    assert "scripted detector" in run_vantra(*arguments).stdout
    score = json.loads(run_vantra(*arguments, "--json").stdout)
    assert (score["uses_scripted_detector"], score["violations"], score["misses"]) == (True, [], 0)
