"""What an investigation finds in plants with different causes."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from tests.investigation.harness import LATENCY, RECEIVER, Incident, build_loop, build_loops, compute_minutes
from vantra.fleet.model import Settings
from vantra.protocol.investigations import CandidateStatus, Outcome
from vantra.simulation.scenario import Coupling


@pytest.mark.parametrize("converged", [{}, {"batch-7": 0.9}], ids=["exploring", "converged"])
def test_sender_among_60_is_first_in_15_minutes_and_confirmed_in_an_hour(converged):
    incident = Incident(build_loops(60), lambda u: 300 * u(RECEIVER) + 10 * max(u("batch-7"), 0), converged)

    async def run_scenario():
        investigation = await incident.start_investigation()
        await asyncio.sleep(15 * 60)
        return await incident.reload_investigation(investigation), await incident.wait_for_end(investigation)

    early, result = incident.run_test(run_scenario)
    assert (early.ranking[0].sender, early.ranking[0].status) == ("batch-7", CandidateStatus.SUSPECT)
    assert not early.findings
    [finding] = result.findings
    assert (finding.senders, finding.method, finding.unheld_loops) == (("batch-7",), "push", ())
    assert finding.effect == pytest.approx(10 * finding.sender_values["batch-7"]["u"], rel=0.2)
    [train] = finding.trains
    assert train.rise > train.threshold > 0 > -train.threshold > train.fall
    assert result.outcome is Outcome.CAUSE_FOUND and compute_minutes(result) < 60
    assert incident.findings[0].findings == result.findings
    assert incident.list_pushing_loops() == {"batch-7"}
    assert incident.list_intervals(RECEIVER, "hold") == []  # It was never moved to neutral.
    incident.check_caps_and_rests()


def test_without_a_cause_nobody_is_named():
    incident = Incident(build_loops(20), lambda u: 300 * u(RECEIVER) - 10 * u("batch-3"), {"batch-3": 0.9})
    result = incident.investigate_receiver()
    assert (result.outcome, result.findings, incident.findings) == (Outcome.NO_CAUSE, (), [])
    assert incident.list_pushing_loops() == set()


def test_receiver_beyond_its_guardrail_only_has_neighbors_returned_to_neutral():
    incident = Incident(build_loops(4, guardrail=120), lambda u: 40 * u("batch-2"), {"batch-2": 0.8})
    result = incident.investigate_receiver()
    [finding] = result.findings
    assert (finding.senders, finding.method, finding.trains) == (("batch-2",), "hold", ())
    assert finding.effect == pytest.approx(32, rel=0.1) and finding.p_value < 0.001
    assert result.channels[0].is_beyond_guardrail and compute_minutes(result) < 120
    assert incident.list_pushing_loops() == set() and incident.amplitudes == []


def test_violation_that_the_neighbors_holds_cause_ends_the_round():
    incident = Incident(build_loops(1, guardrail=120), lambda u: 40 - 50 * u("batch-0"), {"batch-0": 0.8})
    result = incident.investigate_receiver()
    holds = incident.list_intervals("batch-0", "hold")
    assert holds and all(end - start < 8 * 15 for start, end in holds)
    assert not result.findings and incident.amplitudes == []


def test_capacity_that_is_reached_only_at_the_receivers_operating_point():
    def compute_latency(u):
        return -60 * u(RECEIVER) + 100 * max(u("batch-0") + u(RECEIVER) - 1.05, 0)

    result = Incident(build_loops(2), compute_latency, {RECEIVER: 0.7}).investigate_receiver()
    [finding] = result.findings
    assert (finding.senders, finding.method) == (("batch-0",), "push")
    assert finding.receiver_values["u"] == pytest.approx(0.7, abs=0.03)


@pytest.mark.parametrize("converged", [{}, {"batch-0": 0.6, "batch-1": 0.6}], ids=["exploring", "converged"])
def test_senders_that_harm_only_together_share_a_finding(converged):
    incident = Incident(build_loops(4), lambda u: 50 * (u("batch-0") + u("batch-1") > 1.05), converged)
    [finding] = incident.investigate_receiver().findings
    assert finding.senders == ("batch-0", "batch-1")
    first, second = (incident.list_intervals(x, "push") for x in finding.senders)
    assert not any(a < d and c < b for a, b in first for c, d in second)  # P1


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_slow_effect_has_its_size_within_the_stated_error(seed):
    coupling = Coupling(
        "batch-1", "u", "feed", RECEIVER, "latency", "linear", 25.0, time_constant_seconds=75.0
    )
    [finding] = (
        Incident(build_loops(), None, seed=seed, couplings=(coupling,)).investigate_receiver().findings
    )
    expected = 25 * finding.sender_values["batch-1"]["u"]
    assert abs(finding.effect - expected) < 3 * finding.effect_error < expected / 2


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_spikes_are_sized_by_their_mean_and_blame_no_partner(seed):
    rng = random.Random(seed)
    incident = Incident(build_loops(14), lambda u: 60 * (rng.random() < 0.5 * u("batch-1")), seed=seed)
    result = incident.investigate_receiver()
    [finding] = result.findings
    expected = 30 * finding.sender_values["batch-1"]["u"]
    assert finding.senders == ("batch-1",) and abs(finding.effect - expected) < 3 * finding.effect_error
    assert result.ranking[1].probability <= 0.5


def test_slow_channel_and_slow_neighbor_do_not_delay_the_ranking_for_a_fast_channel():
    loops = [*build_loops(), build_loop("chiller", min_dwell_seconds=300)]
    loops[0] = replace(loops[0], channels=(LATENCY, replace(LATENCY, id="heat", lag_seconds=150)))
    incident = Incident(loops, lambda u: 20 * u("batch-1"), settings=Settings(max_hold_seconds=5400))

    async def run_scenario():
        investigation = await incident.start_investigation()
        await asyncio.sleep(15 * 60)
        return await incident.reload_investigation(investigation)

    first = incident.run_test(run_scenario).ranking[0]
    assert (first.sender, first.status) == ("batch-1", CandidateStatus.SUSPECT)


def test_independent_senders_get_separate_findings():
    incident = Incident(build_loops(8), lambda u: 20 * u("batch-1") + 12 * u("batch-5"), {"batch-5": 0.8})
    assert sorted(x.senders for x in incident.investigate_receiver().findings) == [("batch-1",), ("batch-5",)]


@pytest.mark.parametrize("converged", [{}, {"batch-2": 0.8}], ids=["exploring", "converged"])
def test_sender_that_reports_no_parameters_is_found_by_holds(converged):
    incident = Incident(
        build_loops(), lambda u: 30 * u("batch-2"), converged, non_reporting_loops=("batch-2",)
    )
    [finding] = incident.investigate_receiver().findings
    assert (finding.senders, finding.method) == (("batch-2",), "hold")


@pytest.mark.parametrize(("position", "expected"), [(None, 1.5 * 0.46 * 40**0.5), (0.4, 1.5 * 0.4 * 40)])
def test_many_small_harms_are_reported_as_unexplained(position, expected):
    sender_ids = [f"batch-{index}" for index in range(40)]
    converged = position and dict.fromkeys(sender_ids, position)
    incident = Incident(build_loops(40), lambda u: 1.5 * sum(map(u, sender_ids)), converged)
    result = incident.investigate_receiver()
    assert result.channels[0].unexplained == pytest.approx(expected, rel=0.3)
    assert incident.findings[0].unexplained_channels == result.channels


@pytest.mark.parametrize("kind", ["counter", "level"])
def test_effect_on_an_accumulating_channel_is_a_rate(kind):
    total = 0.0

    def accumulate_load(u):
        nonlocal total
        total += 50 + 20 * u("batch-1")
        return total % 2000 if kind == "counter" else total

    loops = [build_loop(RECEIVER, channel=replace(LATENCY, kind=kind)), *build_loops()[1:]]
    [finding] = Incident(loops, accumulate_load, {"batch-1": 0.8}).investigate_receiver().findings
    assert (finding.senders, finding.unit) == (("batch-1",), "ms per trial")
    assert finding.effect == pytest.approx(16, rel=0.15)


def test_undeclared_sender_is_tested_under_a_lease_on_both_loops_resources():
    loops = [*build_loops(2), build_loop("hidden", "rack-9")]
    incident = Incident(loops, lambda u: 40 * u("hidden"))

    async def run_scenario():
        investigation = await incident.start_investigation(senders=("hidden",))
        await incident.wait_until(incident.list_pushing_loops, "a push", 7200)
        leases = await incident.retry_request(lambda x: x.leases.list_open_leases())
        return leases, await incident.wait_for_end(investigation)

    [lease], result = incident.run_test(run_scenario)
    assert (lease.sender, set(lease.locks)) == ("hidden", {"feed", "rack-9"})
    assert [(x.senders, x.is_undeclared) for x in result.findings] == [(("hidden",), True)]


def test_requested_sender_at_neutral_is_pushed_and_the_receivers_guardrail_ends_the_push():
    loops = [*build_loops(2, guardrail=120), build_loop("hidden", "rack-9")]
    incident = Incident(loops, lambda u: 40 * u("hidden"), {"hidden": 0.0})
    incident.investigate_receiver(senders=("hidden",))
    [(start, end)] = incident.list_intervals("hidden", "push")
    assert end - start < 16 and [x.loop for x in incident.amplitudes] == ["hidden"]


@pytest.mark.parametrize("gain", [0, -10])
def test_requested_sender_is_tested_at_both_extremes(gain):
    loops = [*build_loops(2), build_loop("hidden", "rack-9")]
    result = Incident(loops, lambda u: gain * u("hidden"), {"hidden": 0.0}).investigate_receiver(
        senders=("hidden",)
    )
    assert [x.sender_values for x in result.findings] == [{"hidden": {"u": -1.0}}] * bool(gain)
    assert result.outcome is (Outcome.CAUSE_FOUND if gain else Outcome.NO_CAUSE) and result.pulse_count > 0


def test_no_cause_states_the_effect_that_is_ruled_out():
    result = Incident(build_loops(6), lambda u: 300 * u(RECEIVER)).investigate_receiver()
    assert result.outcome is Outcome.NO_CAUSE and 1 < result.channels[0].ruled_out_effect < 6


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_slow_harm_that_a_random_walk_hides_is_not_ruled_out(seed):
    rng, walk, response = random.Random(seed), 0.0, 0.0

    def compute_latency(u):
        nonlocal walk, response
        walk += rng.gauss(0, 4)
        response += (30 * u("batch-1") - response) / 10
        return walk + response

    result = Incident(build_loops(), compute_latency, {"batch-1": 0.8}, seed=seed).investigate_receiver()
    assert result.outcome is not Outcome.NO_CAUSE
