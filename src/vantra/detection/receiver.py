"""Open, abandon and summarize the pairs of one receiver."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.detection.evidence import (
    TEST_DTYPE,
    ChannelModel,
    Evidence,
    PairEvidence,
    Tests,
    decode_evidence,
    encode_evidence,
)
from vantra.detection.lag_model import create_channel_model, get_own_lag
from vantra.detection.ledger import Ledger
from vantra.detection.noise import carry_over_noise
from vantra.detection.requests import build_payload
from vantra.detection.sensor import compute_min_effect
from vantra.experiment.lag import Lag
from vantra.fleet.model import Loop, Settings
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ReceiverDemand, ReceiverState, UndecidedReason


def _build_empty_tests(topology: Topology, loop: Loop, sender_indexes: Mapping[str, int]) -> Tests:
    probe_counts = np.array([topology.loops[sender].probe_count for sender in sender_indexes], int)
    reaches = np.zeros((len(sender_indexes), len(loop.channels), 1), bool)
    for index, channel in enumerate(loop.channels):
        for resource in loop.get_channel_resources(channel):
            senders = topology.senders_by_resource[resource]
            reaches[[sender_indexes[sender] for sender in senders if sender != loop.id], index] = True
    keys = np.nonzero(reaches & (np.arange(probe_counts.max(initial=0)) < probe_counts[:, None, None]))
    tests = np.zeros(len(keys[0]), TEST_DTYPE)
    tests["sender"], tests["channel"], tests["probe"] = keys
    tests["error"] = tests["look_error"] = math.inf
    return tests


def _index_tests(evidence: Evidence, tests: Tests) -> dict[str, dict[tuple[str, int], int]]:
    """Return test indexes by sender id, then by channel id and probe."""
    indexes: dict[str, dict[tuple[str, int], int]] = {pair.sender: {} for pair in evidence.pairs}
    for index, (sender, channel, probe) in enumerate(tests[["sender", "channel", "probe"]].tolist()):
        indexes[evidence.pairs[sender].sender][evidence.channels[channel].configuration.id, probe] = index
    return indexes


def _carry_over_channel(empty: ChannelModel, model: ChannelModel | None, is_new_sweep: bool) -> ChannelModel:
    if model is None:
        return empty
    if not is_new_sweep:
        return replace(model, configuration=empty.configuration)
    # The old lag applies until the loop's first own pulse measures it again.
    return replace(
        empty,
        noise=carry_over_noise(model.noise),
        measured_lag=model.measured_lag,
        lag_error=model.lag_error,
        quantum=model.quantum,
        has_own_response=model.has_own_response,
        is_lag_verified=model.is_lag_verified,
    )


def open_pairs(
    topology: Topology,
    receiver_id: str,
    state: ReceiverState | None,
    sweep_id: int,
    senders: Collection[str] | None = None,
) -> ReceiverState:
    """Discard the evidence of the pairs with `senders` (default: all) and open them.

    Verdicts stay until they are replaced. Pairs that `topology` no longer has are removed.
    """
    state = state or ReceiverState(receiver_id, sweep_id, 0, -1, (), (), {}, b"")
    loop, is_new_sweep = topology.loops[receiver_id], state.sweep_id != sweep_id
    sender_indexes = {sender: index for index, sender in enumerate(topology.list_senders(receiver_id))}
    opened = set(sender_indexes if senders is None else senders)
    old_evidence, old_tests = decode_evidence(state.evidence)
    models = {model.configuration.id: model for model in old_evidence.channels}
    evidence = Evidence(
        [
            _carry_over_channel(
                create_channel_model(loop, channel, topology.settings), models.get(channel.id), is_new_sweep
            )
            for channel in loop.channels
        ],
        [PairEvidence(sender, topology.settings.false_alarm_rate) for sender in sender_indexes],
        false_alarm_pool=0.0 if is_new_sweep or senders is None else old_evidence.false_alarm_pool,
    )
    tests = _build_empty_tests(topology, loop, sender_indexes)
    if kept := [p for p in old_evidence.pairs if p.sender in sender_indexes and p.sender not in opened]:
        old_indexes, new_indexes = _index_tests(old_evidence, old_tests), _index_tests(evidence, tests)
        for pair in kept:
            evidence.pairs[sender_indexes[pair.sender]] = replace(pair, attempt=None)
            for key, index in new_indexes[pair.sender].items():
                if key in old_indexes[pair.sender]:
                    tests[index] = (
                        tests[index].item()[:3] + old_tests[old_indexes[pair.sender][key]].item()[3:]
                    )

    channel_indexes = {channel.id: index for index, channel in enumerate(loop.channels)}
    verdicts = tuple(verdict for verdict in state.verdicts if verdict.sender in sender_indexes)
    for verdict in verdicts:
        if verdict.coupled and verdict.sender in opened and verdict.channel in channel_indexes:
            tests["was_coupled"] |= (
                (tests["sender"] == sender_indexes[verdict.sender])
                & (tests["channel"] == channel_indexes[verdict.channel])
                & (tests["probe"] == verdict.probe_index)
            )
    opened.update(() if is_new_sweep else state.open_senders)
    return replace(
        state,
        sweep_id=sweep_id,
        version=state.version + 1,
        verdicts=verdicts,
        open_senders=tuple(sender for sender in sender_indexes if sender in opened),
        undecided={
            s: reason for s, reason in state.undecided.items() if s in sender_indexes and s not in opened
        },
        evidence=encode_evidence(evidence, tests),
    )


def abandon_pairs(
    topology: Topology, state: ReceiverState, reasons: Mapping[str, UndecidedReason]
) -> ReceiverState:
    """Stop working on the open pairs whose senders are in `reasons`."""
    abandoned = {s: reasons[s] for s in state.open_senders if s in reasons and s in topology.loops}
    return replace(
        state,
        version=state.version + 1,
        open_senders=tuple(sender for sender in state.open_senders if sender not in reasons),
        undecided=state.undecided | abandoned,
    )


def summarize_demand(
    topology: Topology, state: ReceiverState, ledger: Ledger | None = None
) -> ReceiverDemand:
    """`ledger` is the decoded form of `state`, if the caller has it."""
    open_senders = set(state.open_senders)
    results = [
        verdict.coupled
        for verdict in state.verdicts
        if verdict.sweep_id == state.sweep_id
        and verdict.sender not in open_senders
        and verdict.sender not in state.undecided
    ]
    return ReceiverDemand(
        state.receiver,
        state.sweep_id,
        state.last_round_id,
        open_count=len(open_senders),
        coupled_count=sum(results),
        uncoupled_count=len(results) - sum(results),
        undecided_count=len(state.undecided),
        payload=build_payload(ledger or Ledger(topology, state)) if open_senders else b"",
    )


class ChannelSummary(NamedTuple):
    noise_unit: float
    min_effect: float  # In the channel's unit.
    own_lag: Lag


def summarize_channels(state: ReceiverState, loop: Loop, settings: Settings) -> dict[str, ChannelSummary]:
    """Return what is known about each of the loop's channels whose noise was measured, by channel id."""
    channel_ids = {channel.id for channel in loop.channels}
    return {
        model.configuration.id: ChannelSummary(
            model.noise.unit_variance**0.5, compute_min_effect(model, settings), get_own_lag(model)
        )
        for model in decode_evidence(state.evidence)[0].channels
        if model.configuration.id in channel_ids and model.noise.unit_variance
    }
