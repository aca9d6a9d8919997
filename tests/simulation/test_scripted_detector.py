"""The scripted detector maps the ground truth, and only from experiments that the real one would accept."""

from tests.simulation.schedules import (
    create_coupling,
    create_loop,
    create_scenario,
    get_final_map,
    list_failed_checks,
)
from vantra.detection.readings import phases
from vantra.fleet.model import Channel
from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import PUSH_TRIGGER, Fault, FaultSchedule, Kind, Target
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.scoring import score_run
from vantra.simulation.virtual.runner import run_simulation


def test_two_sweeps_have_no_miss_and_no_false_detection():
    scenario, previous = generate_scenario(GeneratorOptions(10, 3, coupled_fraction=0.1)), None
    for _ in range(2):
        result = run_simulation(scenario, 1, previous=previous, uses_scripted_detector=True)
        score, previous = score_run(scenario, result.build_record()), result.snapshot
        assert (score.violations, score.misses, score.false_detections) == ([], 0, 0)
        assert score.relevant_pairs > 0


def test_expired_leases_yield_no_verdict():
    faults = tuple(Fault(Kind.PAUSE, Target.LOOP, PUSH_TRIGGER, 200, earliest_time=900 * k) for k in range(4))
    result = run_schedule(FaultSchedule(0, create_scenario(), faults), uses_scripted_detector=True)
    assert result.sweep.progress.voids["lease_expired"] > 0
    assert list_failed_checks(result) == []
    assert [pair for pair, is_coupled in get_final_map(result).items() if is_coupled] == [("a", "b")]


def test_contaminated_looks_yield_no_verdict(monkeypatch):
    loops = [create_loop("a", channels=()), create_loop("b", parameters={}, channels=(Channel("temp"),))]
    scenario = create_scenario(loops, [create_coupling("a", "b", 6)])
    monkeypatch.setattr(phases, "is_contaminated", lambda *_: True)
    result = run_simulation(scenario, 1, uses_scripted_detector=True)
    assert result.sweep.progress.receiver_voids["contaminated"] > 0
    assert (result.verdicts, result.sweep.progress.undecided_count) == ([], 1)
