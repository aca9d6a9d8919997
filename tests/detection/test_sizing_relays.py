"""Cleared loops optimize during a sizing train, unless they may have biased the size."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep
from vantra.detection.confirmation.relayed_sizes import is_sizing_exposed
from vantra.detection.evidence import Neighbor
from vantra.detection.ledger import Ledger
from vantra.experiment.lag import Lag

RELAYS = "cdefgh"
HALF_SLOW = [Response("ab", 8), Response("ab", 8, rise=20, fall=20)]


def count_sizing_holds(sweep):
    """Run `sweep`, and return for each sizing train of "a" and "b" how many loops held throughout."""
    counts = []
    for plan in iter(sweep.plan_round, None):
        confirmations = {x for hold in plan.holds if hold.loop == "b" for x in hold.confirmations}
        trains = [x.train for x in plan.experiments if x.id in confirmations and x.sender == "a"]
        if sweep.get_pair("a", "b").is_confirmed:
            counts += [sum(y.start <= x.start and x.end <= y.end for y in plan.holds) for x in trains]
        sweep.analyze_holds(sweep.execute_round(plan))
    return counts


def test_train_that_checks_for_a_slow_part_holds_no_cleared_loop():
    counts = [count_sizing_holds(ResponseSweep("ab" + RELAYS, HALF_SLOW, seed)) for seed in range(3)]
    assert any(x and x[0] < 2 + len(RELAYS) for x in counts)


def build_relayed_sweep(seed):
    """The effect of "a" on "b" is 16. After the confirmation, relays add 5.4 to it during long pushes."""
    responses = [Response("ab", 12), Response("ab", 4, rise=8, fall=8)]
    sweep = ResponseSweep("ab" + RELAYS, responses + [Response(x + "b", 0.9) for x in RELAYS], seed)
    plant, choose_values = sweep.plant, sweep.plant.choose_values

    def follow_long_pushes(loop_id, now):
        is_following = loop_id in RELAYS and sweep.get_pair("a", "b").is_confirmed
        if is_following and all(plant.read_parameters("a", now - x)["x"] == 1 for x in (0, 15, 30)):
            return {"x": 1.0}
        return choose_values(loop_id, now)

    plant.choose_values = follow_long_pushes
    return sweep


def test_loops_that_follow_only_long_pushes_add_nothing_to_the_size():
    sweeps = [build_relayed_sweep(seed) for seed in range(5)]
    verdicts = [x.run_to_deadline()["ab"] for x in sweeps]
    assert any(x.get_pair("a", "b").needs_held_relays for x in sweeps)
    assert all(x.effect < 16 + 3 * x.effect_error for x in verdicts)


@pytest.mark.parametrize(("lag", "is_exposed"), [(None, True), (Lag(2.0), True), (Lag(60.0), False)])
def test_cleared_loops_hold_for_the_sizing_only_of_a_clearly_longer_lag(lag, is_exposed):
    sweep = ResponseSweep("ab", [], 0)
    ledger = Ledger(sweep.topology, sweep.states["b"])
    ledger.pairs[0].is_confirmed, ledger.channels[0].model.neighbors = True, {0: Neighbor(lag)}
    assert is_sizing_exposed(ledger, 0) == is_exposed
