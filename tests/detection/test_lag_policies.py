"""Couplings on the resources of one kind decide which lags are screened there."""

import math

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import StrictSweep, build_scenario, skip_washouts
from vantra.detection.ledger import Ledger
from vantra.detection.model.own_lag import OwnLag
from vantra.detection.model.responses import LagRange
from vantra.detection.receiver import apply_lag_policies
from vantra.experiment.demand import DemandPayload, LagPolicy, LagReport, encode_payload
from vantra.experiment.lag import Lag
from vantra.planning.rounds.policies import update_policies
from vantra.protocol.verdicts import ReceiverDemand
from vantra.simulation.contract_cases import ContractCase, build_case_scenario, count_outcomes
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.virtual.runner import run_simulation


def build_demand(receiver, kind="water", sweep_id=1, policy=None, **counts):
    report = LagReport(policy or LagPolicy(), **{"lagged_count": 100} | counts)
    return ReceiverDemand(
        receiver, sweep_id, 0, 0, 0, 0, 0, encode_payload(DemandPayload(0, b"", b"", b"", {kind: report}))
    )


@pytest.mark.parametrize(
    ("counts", "is_final", "expected"),
    [
        pytest.param({"pending_count": 5}, False, None, id="couplings_awaited"),
        pytest.param({"pending_count": 5}, True, True, id="none_came"),
        pytest.param({}, False, True, id="no_couplings"),
        pytest.param({"not_slower_count": 3}, False, True, id="too_few"),
        pytest.param({"not_slower_count": 30}, False, False, id="none_slower"),
        pytest.param({"not_slower_count": 30, "slower_count": 6}, False, True, id="some_slower"),
    ],
)
def test_own_lag_is_enough_only_after_couplings_that_are_not_slower(counts, is_final, expected):
    changes = update_policies([build_demand("a", **counts)], is_final, {})
    assert changes.get("a", {"water": LagPolicy()}) == {"water": LagPolicy(expected)}


def test_slower_couplings_revoke_the_shorter_bound():
    demand = build_demand("a", policy=LagPolicy(False), not_slower_count=10, slower_count=5)
    assert update_policies([demand], False, {}) == {"a": {"water": LagPolicy(True)}}


def test_one_long_delay_reaches_every_receiver_of_its_kind_in_the_sweep():
    policy = LagPolicy(True)
    same_kind = build_demand("same_kind", sweep_id=2, policy=policy)
    demands = [
        build_demand("delayed", sweep_id=2, policy=policy, delayed_count=1),
        same_kind,
        build_demand("other_kind", "power", sweep_id=2, policy=policy),
        replace(same_kind, receiver="earlier_sweep", sweep_id=1),
    ]
    assert update_policies(demands, False, {}) == {
        x: {"water": LagPolicy(True, True)} for x in ("delayed", "same_kind")
    }


def test_long_delay_reaches_the_other_components_with_resources_of_its_kind():
    totals, policy = {}, LagPolicy(True)
    update_policies([build_demand("a", policy=policy, delayed_count=1)], False, totals)
    changes = update_policies([build_demand("b", policy=policy)], False, totals)
    assert changes == {"b": {"water": LagPolicy(True, True)}}


def test_long_delays_are_screened_only_while_a_coupling_has_one():
    totals, policy = {}, LagPolicy(True, True)
    other_component = [build_demand("b", policy=policy)]
    assert not update_policies(other_component, False, totals)  # Before all components have reported.
    assert not update_policies([build_demand("a", policy=policy, delayed_count=1)], False, totals)
    assert not update_policies(other_component, False, totals)
    expected = {"water": LagPolicy(True, False)}
    assert update_policies([build_demand("a", policy=policy)], False, totals) == {"a": expected}
    assert update_policies(other_component, False, totals) == {"b": expected}


@pytest.mark.parametrize(
    ("are_neighbors_slower", "is_cleared"), [(None, False), (False, False), (True, True)]
)
def test_pair_with_an_unmeasured_own_range_stays_open_or_gets_a_verdict(are_neighbors_slower, is_cleared):
    sweep = StrictSweep(build_scenario("ab", []), 0)
    ledger = Ledger(sweep.topology, skip_washouts(sweep.states["a"]))
    (channel,) = ledger.channels
    channel.model.own_lag = OwnLag(Lag(30.0), 0.01, is_verified=True)
    channel.model.noise = replace(channel.model.noise, unit=1.0, scale=1.0, difference_count=100)
    # Missing readings left one delay of the own range without a bound.
    channel.tests[["cleared", "error", "bound"]] = int(LagRange.SLOWER), 0.3, math.inf
    policies = dict.fromkeys(sweep.topology.resource_kinds.values(), LagPolicy(are_neighbors_slower))
    state = apply_lag_policies(sweep.topology, ledger.store_evidence(sweep.states["a"]), policies, False, 0.0)
    assert state.open_senders == (() if is_cleared else ("b",))
    assert [x.ruled_out_effect for x in state.verdicts] == [channel.min_effect] * is_cleared


def run_ideal_sweep(scenario):
    return StrictSweep(scenario, 0).run_rounds()


def run_driver(scenario):
    return {(row.sender, row.receiver): row for row in run_simulation(scenario, 0).verdicts}


@pytest.mark.parametrize(
    ("run_sweep", "case", "expected_seconds"),
    [
        pytest.param(run_ideal_sweep, ContractCase(30), 30, id="own_lag"),
        pytest.param(run_ideal_sweep, ContractCase(30, 60), 60, id="twice_own_lag"),
        pytest.param(run_driver, ContractCase(30, 60), 60, id="driver_twice_own_lag"),
        pytest.param(run_driver, ContractCase(delay_seconds=165), 0, id="driver_long_delay"),
    ],
)
def test_sweep_covers_the_lags_that_its_couplings_show(run_sweep, case, expected_seconds):
    scenario, couplings = build_case_scenario(case, 4, 3, 0)
    verdicts = run_sweep(scenario)
    counts = count_outcomes(scenario, couplings, verdicts)
    assert not counts["undecided"]
    assert not exceeds_rate(counts["missed"], counts["coupled"], 0.1)
    lags = sorted(verdict.ruled_out_lag_seconds for verdict in verdicts.values() if not verdict.coupled)
    assert lags[0] >= 0.9 * case.own_lag_seconds
    assert lags[len(lags) // 2] == pytest.approx(expected_seconds, abs=6)
