import pytest
from msgspec.structs import replace

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.simulation.ground_truth import compute_true_effects
from vantra.simulation.run_record import (
    ActuationRow,
    EffectRow,
    FaultRow,
    RunRecord,
    VerdictRow,
    write_rows,
)
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario
from vantra.simulation.scoring import score_directory, score_run

SCENARIO = Scenario(
    Fleet(
        (Resource("feed"),),
        tuple(Loop(name, ("feed",), (Channel("y"),), {"x": Parameter(-1, 0, 1)}) for name in "ab"),
    ),
    PlantModel(
        {name: {"y": ChannelModel(1.0)} for name in "ab"},
        (Coupling("a", "x", "feed", "b", "y", "linear", 5),),
    ),
)


def create_record():
    return RunRecord(
        verdicts=[
            VerdictRow("a", "b", True, "y", 4.0, -4.0, 2.0, 5.5, 1, (1,)),
            VerdictRow("b", "a", False, "y", 0.1, 0.1, 2.0, 0.0, 2, (2,)),
        ],
        actuations=[
            ActuationRow(0, "a", "hold"),
            ActuationRow(100, "a", "push", 1),
            ActuationRow(200, "a", "hold"),
            ActuationRow(900, "a", "optimize"),
            ActuationRow(0, "b", "hold"),
            ActuationRow(300, "b", "push", 2),
            ActuationRow(400, "b", "hold"),
            ActuationRow(900, "b", "optimize"),
        ],
    )


def test_correct_run_has_no_violation(tmp_path):
    write_rows(tmp_path / "verdicts.jsonl", create_record().verdicts)
    write_rows(tmp_path / "actuations.jsonl", create_record().actuations)
    score = score_directory(SCENARIO, tmp_path)
    assert score.violations == []
    assert (score.held_loop_hours, score.recall, score.median_effect_error) == pytest.approx((0.5, 1, 0.1))


@pytest.mark.parametrize(
    ("table", "index", "fields", "expected_violation"),
    [
        ("actuations", 2, {"time": 350}, "overlapping_pushes"),
        ("actuations", 2, {"time": 350}, "contaminated_verdicts"),
        ("actuations", 3, {"time": 1801}, "holds_over_cap"),
        ("actuations", 3, {"mode": "hold"}, "loops_left_held"),
        ("actuations", 4, {"time": 99}, "verdicts_without_complete_phases"),
        ("actuations", 5, {"token": 1}, "token_order_errors"),
        ("actuations", 7, {"time": 250}, "short_rests"),
        ("verdicts", 0, {"fall": -1.0}, "verdicts_without_both_edges"),
        ("verdicts", 0, {"tokens": ()}, "malformed_verdicts"),
        ("verdicts", 0, {"sender": "b", "receiver": "a"}, "duplicate_verdicts"),
        ("verdicts", 0, {"sender": "b", "receiver": "a"}, "pairs_without_verdict"),
        ("verdicts", 1, {"coupled": True}, "false_detections"),
    ],
)
def test_broken_promise_is_reported(table, index, fields, expected_violation):
    record = create_record()
    rows = getattr(record, table)
    rows[index] = replace(rows[index], **fields)
    assert expected_violation in score_run(SCENARIO, record).violations


def test_token_of_a_sender_that_was_paused_past_its_lease_is_stale():
    record = create_record()
    record.faults.append(FaultRow(105, 199, "pause", "a"))
    assert score_run(SCENARIO, record).violations == ["verdicts_with_stale_token"]


def create_contract_scenario(*couplings, **plant_fields):
    channels = (Channel("y", goal="maximize"), Channel("z", goal="minimize"))
    parameters = dict.fromkeys("xw", Parameter(-1, 0, 1))
    loops = tuple(Loop(name, ("feed",), channels, parameters) for name in "abc")
    models = dict.fromkeys("abc", dict.fromkeys("yz", ChannelModel(1.0, time_constant_seconds=15)))
    couplings = tuple(replace(SCENARIO.plant.couplings[0], **fields) for fields in couplings)
    return Scenario(replace(SCENARIO.fleet, loops=loops), PlantModel(models, couplings, **plant_fields))


@pytest.mark.parametrize(
    ("couplings", "expected_noise_units"),
    [
        ([{"time_constant_seconds": 30}], 5),
        ([{"time_constant_seconds": 60, "delay_seconds": 15}], 2.5),
        ([{"delay_seconds": 301}], 0),
        ([{}, {"parameter": "w", "gain": -5}], 2),
        ([{"moment": "variance"}], 1),
        ([{}, {"sender": "c", "gain": 0.75}], 4),
    ],
)
def test_true_effect_follows_the_detection_contract(couplings, expected_noise_units):
    scenario = create_contract_scenario(*couplings, unavailable_loops={"c": "offline"})
    assert compute_true_effects(scenario)["a", "b"].noise_units == pytest.approx(expected_noise_units)


def test_effects_are_scored_by_channel_and_unavailable_loops_need_no_verdict():
    scenario = create_contract_scenario(
        {"side": "high"}, {"channel": "z", "side": "high"}, unavailable_loops={"c": "excluded"}
    )
    for effect, expected in ((5, (1, 1)), (-5, (0, 0.5))):
        record = create_record()
        record.verdicts[0] = replace(record.verdicts[0], effects=(EffectRow("y", 5), EffectRow("z", effect)))
        score = score_run(scenario, record)
        assert (score.harm_recall, score.effect_precision) == expected
        assert (score.candidate_pairs, score.violations) == (2, [])
