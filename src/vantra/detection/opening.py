"""Build the evidence of a receiver whose pairs are opened, from what earlier sweeps learned."""

import functools
import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import (
    TEST_DTYPE,
    ChannelModel,
    Evidence,
    Neighbor,
    PairEvidence,
    Table,
    decode_evidence,
)
from vantra.detection.ledger import Ledger
from vantra.detection.signal.own_lag import OwnLag
from vantra.detection.signal.sensor import Sensor
from vantra.fleet.model import Channel, Loop
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ReceiverState, Verdict


@functools.lru_cache(maxsize=1)
def _count_probes(topology: Topology) -> dict[str, int]:
    return {loop.id: loop.probe_count for loop in topology.loops.values()}


def _build_tests(topology: Topology, loop: Loop, channel: Channel, senders: Mapping[str, int]) -> Table:
    """Return empty tests for those of `senders` that reach `channel`."""
    members = {
        x for resource in loop.get_channel_resources(channel) for x in topology.senders_by_resource[resource]
    }
    probe_counts, reaching = _count_probes(topology), sorted(members & senders.keys())
    counts = np.array([probe_counts[x] for x in reaching], int)
    tests = np.zeros(counts.sum(), TEST_DTYPE)
    tests["sender"] = np.repeat([senders[x] for x in reaching], counts)
    tests["probe"] = np.arange(len(tests)) - np.repeat(counts.cumsum() - counts, counts)
    tests["error"] = tests["bound"] = math.inf
    return tests


def _start_sweep(model: ChannelModel) -> ChannelModel:
    """Keep the channel's model for sizing pulses. Its noise unit and its lag are measured again."""
    own_lag = replace(model.own_lag, is_outdated=True) if model.own_lag.is_verified else OwnLag()
    return replace(
        model,
        segments=[],
        noise=replace(model.noise, difference_count=0, fitted_count=0, is_unexplained=False, scale=0.0),
        own_lag=own_lag,
        sensor=Sensor(
            model.sensor.quantum, dither=model.sensor.dither, period_seconds=model.sensor.period_seconds
        ),
        gains=model.gains * own_lag.is_verified,
    )


def _expect_effects(channel: ChannelState, sender: int, verdict: Verdict | None, is_open: bool) -> None:
    """Carry the effects of the pair's verdict into tests that have no readings."""
    effects = [x for x in verdict.list_effects() if x.channel == channel.model.id] if verdict else []
    neighbors = channel.model.neighbors
    if not effects and sender not in neighbors:
        return
    neighbor = neighbors.pop(sender, Neighbor())
    if not effects:
        neighbor = Neighbor(parameter_sizes=neighbor.parameter_sizes, must_hold=neighbor.must_hold)
    neighbor.previous_effects = {x.probe_index: x.effect for x in effects}
    neighbor.size = max((abs(x.effect) for x in effects), default=0.0)
    if neighbor.largest_size:
        neighbors[sender] = neighbor
    for effect in () if is_open else effects:
        is_selected = (channel.tests["sender"] == sender) & (channel.tests["probe"] == effect.probe_index)
        channel.tests["effect"][is_selected], channel.tests["score"][is_selected] = (
            effect.effect,
            2 * VISIBLE_SCORE,
        )


def rebuild_evidence(
    topology: Topology, state: ReceiverState, opened: set[str], is_new_sweep: bool
) -> ReceiverState:
    """Return `state`, which has its new pairs already, with the evidence for them."""
    loop, old = topology.loops[state.receiver], decode_evidence(state)
    indexes = {sender: index for index, sender in enumerate(topology.list_senders(loop.id))}
    old_models = {model.id: model for model in old.channels}
    kept = {pair.sender: pair for pair in old.pairs if pair.sender in indexes and pair.sender not in opened}
    # Readings refer to senders by index, so they are of no use with other senders.
    is_same_layout = [x.sender for x in old.pairs] == list(indexes) and list(old_models) == [
        x.id for x in loop.channels
    ]
    restarted = {*opened, *(() if is_same_layout else state.open_senders)} & indexes.keys()
    verdicts = {verdict.sender: verdict for verdict in state.verdicts}
    # These stay uncleared on a channel without tests, so that they hold during its confirmations.
    uncleared = {x for x in indexes if x not in verdicts or verdicts[x].coupled}
    new_indexes = np.array([indexes.get(pair.sender, -1) for pair in old.pairs], int)
    is_carried = np.array(
        [pair.sender in indexes and pair.sender not in restarted for pair in old.pairs], bool
    )
    models = []
    for channel in loop.channels:
        model = old_models.get(channel.id) or ChannelModel(channel.id)
        model = _start_sweep(model) if is_new_sweep else model
        if not is_same_layout:
            model.segments, model.noise.fitted_count = [], 0
        if not loop.parameters:
            model.own_lag = OwnLag(is_absent=True, was_missed=True)
        tests = np.frombuffer(model.tests, TEST_DTYPE)
        tests = tests[is_carried[tests["sender"]]]
        tests["sender"] = new_indexes[tests["sender"]]
        senders = restarted if channel.id in old_models else restarted | uncleared
        added = _build_tests(topology, loop, channel, {x: indexes[x] for x in senders})
        tests = np.frombuffer(tests.tobytes() + added.tobytes(), TEST_DTYPE)
        model.tests = tests[np.argsort(tests["sender"], kind="stable")].tobytes()
        model.neighbors = {int(new_indexes[x]): y for x, y in model.neighbors.items() if new_indexes[x] >= 0}
        models.append(model)
    rate = topology.settings.false_alarm_rate
    pairs = [kept.get(sender) or PairEvidence(sender, rate) for sender in indexes]
    for sender in restarted & kept.keys():
        pairs[indexes[sender]] = PairEvidence(sender, kept[sender].false_alarm_budget, kept[sender].amplitude)
    pool = old.false_alarm_pool if kept and not is_new_sweep else 0.0
    # A cleared pair gave its budget to the pool, so a pair that is opened again takes its new one from there.
    pool = max(pool - sum(rate - x.false_alarm_budget for x in old.pairs if x.sender in opened), 0.0)
    ledger = Ledger(topology, state, Evidence(models, pairs, pool, old.lag_policies))
    for channel_state in ledger.channels:
        for sender in sorted(restarted if channel_state.model.id in old_models else uncleared):
            _expect_effects(channel_state, indexes[sender], verdicts.get(sender), sender in restarted)
        if channel_state.model.segments:
            channel_state.reset_tests(np.isin(channel_state.tests["sender"], [indexes[x] for x in restarted]))
    return ledger.store_evidence(state)
