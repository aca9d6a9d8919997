import pytest
from msgspec.structs import replace

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.simulation.run_record import ActuationRow, FaultRow, RunRecord, VerdictRow, save_run_record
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
    save_run_record(create_record(), tmp_path)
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
