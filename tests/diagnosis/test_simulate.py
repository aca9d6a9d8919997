"""`vantra simulate --diagnose`."""

import json

from tests.simulation.test_simulate import run_vantra


def test_simulated_diagnosis_writes_limits_that_remove_the_harm(tmp_path):
    scenario, sweep, diagnosis = (tmp_path / name for name in ("scenario", "sweep", "diagnosis"))
    run_vantra("scenario", "generate", scenario, "--loops", 30, "--seed", 1)
    assert (
        "--previous"
        in run_vantra("simulate", scenario, "--diagnose", "--output", sweep, expected_status=2).stderr
    )
    run_vantra("simulate", scenario, "--output", sweep)
    result = run_vantra(
        "simulate", scenario, "--previous", sweep, "--diagnose", "--output", diagnosis, "--json"
    )
    score = json.loads(result.stdout)
    assert (score["violations"], score["harmful_effects"] > 10) == ([], True)
    assert (score["removed_fraction"] >= 0.9, score["kept_range_fraction"] >= 0.8) == (True, True), score
    row = json.loads((diagnosis / "limits.jsonl").read_text().splitlines()[0])
    assert {"loop", "parameter", "low", "high"} <= row.keys()
