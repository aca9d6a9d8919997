"""Recognize a running round that can yield no more evidence, because loops left their holds early."""

from collections.abc import Set

from vantra.experiment.round_index import RoundIndex
from vantra.protocol.rounds import Experiment

# An experiment that has ended still needs its closing reference window, of at most its own length.
MIN_REFERENCE_TRIALS = 4


def is_round_futile(index: RoundIndex, remaining_loops: Set[str], now: float) -> bool:
    """Return whether experiments remain, and each lacks a loop. `remaining_loops` may still hold."""
    min_reference_seconds = MIN_REFERENCE_TRIALS * index.topology.settings.trial_seconds
    has_future_experiment = False
    for experiment in reversed(index.plan.experiments):
        reference_end = experiment.end + max(experiment.end - experiment.start, min_reference_seconds)
        if now < reference_end and _can_yield_evidence(index, experiment, remaining_loops, now):
            return False
        has_future_experiment |= now < experiment.end
    return has_future_experiment


def _can_yield_evidence(
    index: RoundIndex, experiment: Experiment, remaining_loops: Set[str], now: float
) -> bool:
    if now < experiment.lease_end and experiment.sender not in remaining_loops:
        return False
    topology = index.topology
    holds = (
        index.holds[receiver]
        for resource in topology.loops[experiment.sender].resources
        for receiver in topology.receivers_by_resource[resource]
        if receiver in remaining_loops and receiver != experiment.sender
    )
    if experiment.train is None or now >= experiment.end:
        return any(holds)
    return any(
        experiment.id in hold.confirmations and remaining_loops >= set(hold.required_loops) for hold in holds
    )
