"""Real agents and coordinators confirm couplings while the bystanders optimize."""

import pytest

from tests.detection.sweeps import build_coupling, build_scenario
from vantra.agent.alignment import Alignment
from vantra.simulation.scenario import ReactiveTuner
from vantra.simulation.scoring import score_run
from vantra.simulation.virtual.runner import run_simulation

SCENARIO = build_scenario(
    "abcdefghij",
    [build_coupling("ab", 6), build_coupling("cd", 5), build_coupling("ef", 8)],
    reactive_tuners={"j": ReactiveTuner("load", -0.002)},
)


def run_sweep():
    result = run_simulation(SCENARIO, 0)
    coupled = {x.sender + x.receiver: tuple(x.unheld_loops) for x in result.verdicts if x.coupled}
    assert coupled == dict.fromkeys(["ab", "cd", "ef"], ())
    score = score_run(SCENARIO, result.build_record())
    assert not score.violations
    assert result.sweep.progress.held_loop_hours == pytest.approx(score.held_loop_hours, rel=0.005)
    return result, result.sweep.progress.held_hours_by_rule["confirmation"]


def test_waits_replace_the_holds_of_bystanders_and_count_as_held_time(monkeypatch):
    result, aligned_hours = run_sweep()
    assert not result.sweep.progress.receiver_voids.get("required_loop_not_held")
    assert (
        0
        < aligned_hours["alignment"]
        == pytest.approx(sum(x.end - x.start for x in result.waits) / 3600, rel=0.01)
    )
    monkeypatch.setattr(Alignment, "is_supported", False)
    result, held_hours = run_sweep()
    assert not result.waits
    assert sum(aligned_hours.values()) < 0.8 * sum(held_hours.values())


def test_trains_of_tuners_that_do_not_wait_are_void_and_repeated_with_holds(monkeypatch):
    monkeypatch.setattr(Alignment, "_find_train_opening", lambda self, train, now: now)
    monkeypatch.setattr("vantra.protocol.alignment.EARLIEST_WRITE_OFFSET", -0.1)  # None fits by chance.
    experiment_ids, add_round = set(), Alignment.add_round

    def record_trains(self, round_id, trains):
        experiment_ids.update(train.experiment_id for train in trains)
        add_round(self, round_id, trains)

    monkeypatch.setattr(Alignment, "add_round", record_trains)
    result, _ = run_sweep()
    # A train whose bystanders all hold for other reasons is not aligned.
    assert result.sweep.progress.receiver_voids["required_loop_not_held"] == len(experiment_ids) > 0
