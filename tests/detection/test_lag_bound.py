"""Screening under a bound on the lag, and the lag that an uncoupled verdict reports."""

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import StrictSweep
from vantra.detection.evidence import decode_evidence
from vantra.detection.reconfiguration import apply_hold_cap
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import LoopConstraint
from vantra.simulation.scenario import ChannelModel, Coupling, Scenario
from vantra.simulation.signal_kinds import SIGNAL_KINDS, SignalKind, build_uniform_scenario

MONITOR = "loop-0"


def build_monitor_scenario(model, gains):
    """The monitor reads three times per trial of its senders, so their exploration is correlated noise."""
    scenario = build_uniform_scenario(SignalKind(), Settings(), len(gains) + 1, 0, 0, 0)
    monitor, *senders = scenario.fleet.loops
    couplings = tuple(
        Coupling(sender.id, "setpoint", "shared", MONITOR, "load", "linear", gain)
        for sender, gain in zip(senders, gains, strict=True)
        if gain
    )
    channels = scenario.plant.channels | {MONITOR: {"load": model}}
    return Scenario(
        replace(scenario.fleet, loops=(replace(monitor, parameters={}, trial_seconds=5.0), *senders)),
        replace(scenario.plant, channels=channels, couplings=couplings),
    )


@pytest.mark.parametrize("seed", range(6))
def test_exploring_neighbors_are_not_taken_for_drift(seed):
    gains = [0, 8, 0, -6, 0, 9, 0, 7]
    sweep = StrictSweep(build_monitor_scenario(ChannelModel(1), gains), seed)
    sweep.run_rounds(60)
    assert [verdict.coupled for verdict in sweep.states[MONITOR].verdicts] == list(map(bool, gains))
    assert not sweep.states[MONITOR].undecided


def test_default_bound_is_covered_under_drift_while_a_sender_is_offline():
    sweep = StrictSweep(build_monitor_scenario(ChannelModel(1, walk_sigma=0.35), [0] * 4), 0)
    sweep.constraints["loop-4"] = LoopConstraint(is_available=False, can_send=False)
    sweep.run_rounds()
    state = sweep.states[MONITOR]
    assert state.open_senders == ("loop-4",)
    assert not state.undecided
    assert min(verdict.ruled_out_lag_seconds for verdict in state.verdicts) == 200


@pytest.mark.parametrize(
    ("kind", "expected_seconds"),
    [
        pytest.param(SignalKind(), 0, id="no_own_lag"),
        pytest.param(SIGNAL_KINDS["slow"], 180, id="twice_own_lag"),
        pytest.param(SignalKind(max_lag_seconds=45), 45, id="declared_bound"),
        pytest.param(SignalKind(ChannelModel(1), max_hold_seconds=1000), 120, id="short_cap"),
        pytest.param(SignalKind(ChannelModel(1)), 200, id="default_cap"),
        pytest.param(SignalKind(ChannelModel(1), max_hold_seconds=7200), 300, id="long_cap"),
    ],
)
def test_uncoupled_verdict_reports_the_lag_that_was_screened(kind, expected_seconds):
    verdicts = StrictSweep(build_uniform_scenario(kind, Settings(), 3, 0.2, 5, 0), 0).run_rounds().values()
    assert [x.ruled_out_lag_seconds for x in verdicts if x.coupled] == [None]
    lags = [x.ruled_out_lag_seconds for x in verdicts if not x.coupled]
    assert lags == pytest.approx([expected_seconds] * 5, rel=0.1)


@pytest.mark.parametrize(("old_cap", "new_cap", "has_evidence"), [(None, 300, True), (300, None, False)])
def test_only_a_raised_cap_of_an_agent_restarts_the_pairs_of_a_default_bound(old_cap, new_cap, has_evidence):
    sweep = StrictSweep(build_monitor_scenario(ChannelModel(sigma=1.0), [0.0]), 0)
    sweep.analyze_holds(sweep.execute_round(sweep.plan_round()))
    state = replace(sweep.states[MONITOR], max_hold_seconds=old_cap)
    assert state.open_senders and decode_evidence(state).pairs[0].experiment_count
    state = apply_hold_cap(sweep.topology, state, new_cap)
    assert bool(decode_evidence(state).pairs[0].experiment_count) == has_evidence
    assert (state.max_hold_seconds, state.open_senders) == (new_cap, sweep.states[MONITOR].open_senders)
