"""A later sweep confirms known couplings at less cost, and still finds what has changed."""

import pytest
from msgspec.structs import replace

from tests.detection.response_plant import Response, ResponseSweep
from vantra.detection.confirmation.budget import MAX_POOL_DEBIT
from vantra.detection.confirmation.priors import estimate_effect
from vantra.detection.evidence import Neighbor, decode_evidence
from vantra.detection.ledger import Ledger
from vantra.detection.receiver import open_pairs
from vantra.fleet.model import Settings
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS

KNOWN = [Response("ab", 3), Response("cd", 4)]


def start_next_week(sweep):
    sweep.time += DEFAULT_DEADLINE_SECONDS
    sweep.start_sweep()


def run_first_week(seed, responses=KNOWN):
    sweep = ResponseSweep("abcdefgh", responses, seed, settings=Settings(false_alarm_rate=0.01))
    return sweep, sweep.run_to_deadline()


def list_first_attempts(sweep):
    """Run the sweep, and return the grant and the cell count of each train that starts an attempt."""
    attempts = []
    for plan in iter(sweep.plan_round, None):
        grants = {sender: grant for x in plan.holds for sender, grant in x.false_alarm_grants.items()}
        trains = (x for x in plan.experiments if x.train and x.sender in grants)
        attempts += [(grants[x.sender], x.train.cell_count) for x in trains]
        sweep.analyze_holds(sweep.execute_round(plan))
    return attempts


def test_known_couplings_get_loans_before_any_detection_and_take_shorter_trains():
    sweep = ResponseSweep("abcdefgh", KNOWN, 1, settings=Settings(false_alarm_rate=0.01))
    first_grants, first_counts = zip(*list_first_attempts(sweep), strict=True)
    start_next_week(sweep)
    second_grants, second_counts = zip(*list_first_attempts(sweep), strict=True)
    assert max(first_grants) <= MAX_POOL_DEBIT < min(second_grants)
    assert sum(second_counts) < sum(first_counts)
    assert sorted(pair for pair, x in sweep.run_to_deadline().items() if x.coupled) == ["ab", "cd"]


@pytest.mark.parametrize("seed", range(2))
def test_new_coupling_and_new_late_release_are_found_and_an_ended_one_is_resolved(seed):
    sweep, _ = run_first_week(seed)
    late_release = Response("gh", 10, knee=0.3, saturation=0.3, release=30)
    sweep.plant.responses = [KNOWN[0], Response("ef", 4), late_release]
    start_next_week(sweep)
    verdicts = sweep.run_to_deadline()
    assert sorted(pair for pair, x in verdicts.items() if x.coupled) == ["ab", "ef", "gh"]
    assert not verdicts["cd"].coupled


@pytest.mark.parametrize(
    ("previous", "min_effect", "max_effect"),
    [(0.0, 3.5, 3.5), (-5.0, 3.5, 3.5), (5.0, 4.0, 4.5), (40.0, 3.5, 4.0)],
)
def test_earlier_effect_sizes_a_train_only_as_far_as_it_agrees(previous, min_effect, max_effect):
    sweep, _ = run_first_week(0, [])
    state = open_pairs(sweep.topology, "a", sweep.states["a"], 2)
    [channel] = Ledger(sweep.topology, state).channels
    channel.tests[["effect", "error", "score"]][0] = 4.0, 1.0, 4.0
    channel.model.neighbors[0] = Neighbor(previous_effects={0: previous})
    assert min_effect <= estimate_effect(channel, 0) <= max_effect


@pytest.mark.parametrize(
    ("effect", "error", "is_kept"), [(1.2, 0.35, False), (1.2, 0.1, True), (2.5, 0.7, True)]
)
def test_only_an_uncertain_further_effect_below_min_effect_needs_no_smaller_bound(effect, error, is_kept):
    sweep, verdicts = run_first_week(0, KNOWN[:1])
    first = verdicts["ab"].effects[0]
    further = replace(first, probe_index=1 - first.probe_index, effect=effect, effect_error=error)
    state = replace(sweep.states["b"], verdicts=(replace(verdicts["ab"], effects=(first, further)),))
    [model] = decode_evidence(open_pairs(sweep.topology, "b", state, 2)).channels
    assert model.neighbors[0].previous_effects.keys() == {first.probe_index, *[further.probe_index] * is_kept}
