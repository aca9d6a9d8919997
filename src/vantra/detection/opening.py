"""Build the evidence of a receiver whose pairs are opened, from what earlier sweeps learned."""

import functools
import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.detection.carry_over import list_unfinished_pairs, select_usable_pairs
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import (
    TEST_DTYPE,
    ChannelModel,
    Evidence,
    FalseAlarmAccount,
    Neighbor,
    ObservedResponse,
    PairEvidence,
    Table,
    decode_evidence,
)
from vantra.detection.ledger import Ledger
from vantra.detection.membership import add_later_senders, update_senders
from vantra.detection.model.own_lag import OwnLag
from vantra.detection.model.screening import MIN_DEFLECTION
from vantra.detection.readings.ramps import RampEvidence
from vantra.detection.readings.sensor import Sensor
from vantra.detection.updates.response_times import list_response_times
from vantra.fleet.model import Channel, Loop
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import Effect, ReceiverState, Verdict


@functools.lru_cache(maxsize=1)
def _create_probe_counter(topology: Topology) -> Callable[[str], int]:
    return functools.cache(lambda loop_id: topology.loops[loop_id].probe_count)


def _build_tests(topology: Topology, loop: Loop, channel: Channel, senders: Mapping[str, int]) -> Table:
    """Return empty tests for those of `senders` that reach `channel`."""
    members = {
        x for resource in loop.get_channel_resources(channel) for x in topology.senders_by_resource[resource]
    }
    count_probes, reaching = _create_probe_counter(topology), sorted(members & senders.keys())
    counts = np.array([count_probes(x) for x in reaching], int)
    tests = np.zeros(counts.sum(), TEST_DTYPE)
    tests["sender"] = np.repeat([senders[x] for x in reaching], counts)
    tests["probe"] = np.arange(len(tests)) - np.repeat(counts.cumsum() - counts, counts)
    tests["error"] = tests["bound"] = math.inf
    return tests


def _start_sweep(model: ChannelModel) -> ChannelModel:
    """Keep the channel's model for sizing pulses. Its noise unit and its lag are measured again."""
    own_lag = replace(model.own_lag, is_outdated=True, is_assumed=False)
    own_lag = own_lag if own_lag.is_verified else OwnLag()
    if model.noise.difference_count:
        usual_unit = min(model.noise.unit, 2 * model.noise.usual_unit or math.inf)
        model = replace(model, noise=replace(model.noise, usual_unit=usual_unit))
    return replace(
        model,
        segments=[],
        survey=b"",
        ramp=RampEvidence(),
        noise=replace(
            model.noise, difference_count=0, fitted_count=0, is_unexplained=False, scale=0.0, calm_scale=0.0
        ),
        own_lag=own_lag,
        # The quantum of a dead band is assumed, and the sensor may have been stuck instead.
        sensor=Sensor()
        if model.sensor.has_dead_band
        else Sensor(
            model.sensor.quantum, dither=model.sensor.dither, period_seconds=model.sensor.period_seconds
        ),
        gains=model.gains * own_lag.is_verified,
    )


def _must_resolve(verdict: Verdict, effect: Effect) -> bool:
    """Return whether only a bound below `effect` clears its test.

    A further effect below `min_effect` may be noise that reached three standard errors in one of many tests.
    """
    min_size = min(effect.min_effect or 0.0, CERTAIN_SCORE * effect.effect_error)
    return effect == verdict.list_effects()[0] or abs(effect.effect) >= min_size


def _expect_effects(
    topology: Topology, channel: ChannelState, sender: int, verdict: Verdict | None, is_open: bool
) -> None:
    """Carry the effects of the pair's verdict into tests that have no readings, unless their unit is old."""
    effects = []
    if verdict and channel.model.id not in topology.find_old_units(verdict.receiver, verdict.decided_at):
        effects = [x for x in verdict.list_effects() if x.channel == channel.model.id]
    neighbors = channel.model.neighbors
    if not effects and sender not in neighbors:
        return
    neighbor = neighbors.pop(sender, Neighbor())
    if not effects:
        neighbor = replace(neighbor, lag=None, is_slower=None, is_confirmed=False)
    effects.reverse()  # Of a probe's two moments, the first is the stronger evidence.
    neighbor.step_experiment_limit = 0
    neighbor.previous_effects = {
        x.probe_index: x.effect for x in effects if verdict and _must_resolve(verdict, x)
    }
    neighbor.size = max((abs(x.effect) for x in effects), default=0.0)
    if neighbor.largest_size:
        neighbors[sender] = neighbor
    for effect in () if is_open else effects:
        is_selected = (channel.tests["sender"] == sender) & (channel.tests["probe"] == effect.probe_index)
        channel.tests["effect"][is_selected], channel.tests["score"][is_selected] = (
            effect.effect,
            2 * VISIBLE_SCORE,
        )


def _keep_response_times(topology: Topology, pair: PairEvidence, verdict: Verdict) -> None:
    """The size of an effect in an old unit is unknown, but its time of day must still be tested."""
    old_units = topology.find_old_units(verdict.receiver, verdict.decided_at)
    responses = [
        ObservedResponse(effect.channel, effect.probe_index, int(time))
        for effect in verdict.list_effects()
        if effect.channel in old_units
        for time in list_response_times(verdict, effect.channel, effect.probe_index)
    ]
    for response in responses:
        if response not in pair.observed_responses:
            pair.observed_responses = [*pair.observed_responses, response]


def _keep_readings(model: ChannelModel, senders: Mapping[int, float]) -> bool:
    """Keep the readings that the tests of `senders` have had since the given times. Return whether any."""
    tests = np.frombuffer(model.tests, TEST_DTYPE)
    measured = tests["sender"][np.isfinite(tests["error"])]
    starts = (senders.get(x, math.inf) for x in measured.tolist())
    start = min(starts, default=math.inf)
    segments = [segment for segment in model.segments if segment.start >= start]
    if len(segments) < len(model.segments):
        model.segments, model.survey, model.noise.fitted_count = segments, b"", 0
    return bool(segments)


def _restart_pair(pair: PairEvidence, false_alarm_budget: float, amplitude: float) -> PairEvidence:
    """Return `pair` without evidence, apart from the times of its responses, which outlast a sweep."""
    return PairEvidence(
        pair.sender,
        false_alarm_budget,
        amplitude,
        observed_responses=pair.observed_responses,
        former_responses=pair.former_responses,
        joined_after_round=pair.joined_after_round,
    )


def _require_look(ledger: Ledger, sender: int) -> None:
    """A verdict needs an experiment of its own sweep, so a pair with only cleared tests gets another look."""
    channels = [x for x in ledger.channels if (x.tests["sender"] == sender).any()]
    if not any(x.mark_uncleared(x.planned_ranges)[x.tests["sender"] == sender].any() for x in channels):
        for tests in (channel.tests for channel in channels[:1]):
            row = (tests["sender"] == sender).argmax()
            tests["cleared"][row], tests["deficit"][row] = 0, MIN_DEFLECTION**2


class _PairChanges(NamedTuple):
    """What an opening does to a receiver's pairs, by sender id."""

    indexes: dict[str, int]  # Of all current senders.
    joined: set[str]
    opened: set[str]
    restarted: set[str]  # Their evidence is discarded.
    usable: dict[str, float]  # Unfinished pairs that keep their evidence, with the time when it began.
    is_new_sweep: bool
    is_compatible: bool  # The receiver has the channels of its evidence.


def _rebuild_model(
    topology: Topology,
    loop: Loop,
    channel: Channel,
    old: Evidence,
    changes: _PairChanges,
    uncleared: set[str],
) -> ChannelModel:
    """A new channel also gets tests for the `uncleared` senders, so that they hold during its trains."""
    indexes = changes.indexes
    known = next((model for model in old.channels if model.id == channel.id), None)
    model, starts = known or ChannelModel(channel.id), {indexes[x]: y for x, y in changes.usable.items()}
    if changes.is_new_sweep and not _keep_readings(model, starts):
        model = _start_sweep(model)
    if not changes.is_compatible:
        model.segments, model.survey, model.noise.fitted_count = [], b"", 0
    if not loop.parameters:
        model.own_lag = OwnLag(is_absent=True, was_missed=True)
    is_kept = np.array([pair.sender not in changes.restarted for pair in old.pairs], bool)
    tests = np.frombuffer(model.tests, TEST_DTYPE)
    tests = tests[is_kept[tests["sender"]]]
    senders = changes.restarted if known else changes.restarted | uncleared
    added = _build_tests(topology, loop, channel, {x: indexes[x] for x in senders})
    tests = np.frombuffer(tests.tobytes() + added.tobytes(), TEST_DTYPE)
    model.tests = tests[np.argsort(tests["sender"], kind="stable")].tobytes()
    add_later_senders(model, {indexes[x] for x in changes.joined}.intersection(added["sender"].tolist()))
    return model


def _rebuild_pairs(old: Evidence, changes: _PairChanges, rate: float) -> list[PairEvidence]:
    """A pair gets the false-alarm budget `rate` once in a sweep, however often that sweep opens it (P6).

    A cleared pair has passed its budget to the pool, so it confirms with grants from there.
    """
    pairs = []
    for pair in old.pairs:
        sender, budget = pair.sender, rate if changes.is_new_sweep else min(pair.false_alarm_budget, rate)
        if sender in changes.opened and sender in changes.usable:
            # Its attempt is forfeited, and the debit stays. The pool of a withdrawn clearance does not.
            budget = pair.false_alarm_budget or rate
            pair = replace(pair, attempt=None, experiment_count=0, empty_count=0)
        elif sender in changes.restarted:
            pair = _restart_pair(pair, budget, 1.0 if sender in changes.opened else pair.amplitude)
        pairs.append(replace(pair, false_alarm_budget=budget))
    return pairs


def _list_incomplete_senders(topology: Topology, evidence: Evidence) -> set[str]:
    """Return the senders whose pairs an earlier release has opened with fewer default probes."""
    count_probes, pairs = _create_probe_counter(topology), evidence.pairs
    return {
        pairs[index].sender
        for model in evidence.channels
        for index, count in enumerate(np.bincount(np.frombuffer(model.tests, TEST_DTYPE)["sender"]))
        if not pairs[index].has_left and 0 < count < count_probes(pairs[index].sender)
    }


def rebuild_evidence(
    topology: Topology,
    old_state: ReceiverState,
    state: ReceiverState,
    opened: set[str],
    retested: set[str],
    started_at: float,
) -> ReceiverState:
    """Return `state`, which has its new pairs already, with the evidence for them.

    The `retested` pairs are those of `opened` that must not continue from an earlier sweep's evidence.
    """
    loop, old = topology.loops[state.receiver], decode_evidence(old_state)
    is_new_sweep = state.sweep_id != old_state.sweep_id
    senders, rate = topology.list_senders(loop.id), topology.settings.false_alarm_rate
    indexes = {sender: index for index, sender in enumerate(senders)}
    joined = indexes.keys() - {x.sender for x in old.pairs if not x.has_left} if old.channels else set()
    if is_new_sweep:  # No hold of the earlier sweep is analyzed any more.
        old_state = replace(old_state, open_senders=())
    old, old_channel_ids = update_senders(old, senders, old_state, rate), [x.id for x in old.channels]
    is_compatible = old_channel_ids == [x.id for x in loop.channels]
    carried = list_unfinished_pairs(old_state, old) if is_new_sweep else old.carried_since
    carried = {x: start for x, start in carried.items() if x in indexes and x not in retested}
    usable = (
        select_usable_pairs(old_state, old, carried, started_at) if is_new_sweep and is_compatible else {}
    )
    for sender in _list_incomplete_senders(topology, old) if usable else ():
        usable.pop(sender, None)
    restarted = {*(opened - usable.keys()), *(() if is_compatible else state.open_senders)} & indexes.keys()
    restarted |= joined
    changes = _PairChanges(indexes, joined, opened, restarted, usable, is_new_sweep, is_compatible)
    verdicts = {verdict.sender: verdict for verdict in state.verdicts}
    uncleared = {x for x in indexes if x not in verdicts or verdicts[x].coupled}
    models = [_rebuild_model(topology, loop, channel, old, changes, uncleared) for channel in loop.channels]
    pairs = _rebuild_pairs(old, changes, rate)
    for sender in restarted & verdicts.keys():
        _keep_response_times(topology, pairs[indexes[sender]], verdicts[sender])
    if is_new_sweep or not is_compatible:
        # A pair without usable evidence still comes first. Unless it is restarted now, it must be later.
        start = started_at if is_new_sweep else old.opened_at
        carried = dict.fromkeys([*carried, *list_unfinished_pairs(state, old)], start)
        carried |= {x: usable.get(x, -math.inf) for x in carried.keys() - restarted}
    evidence = replace(
        old,
        channels=models,
        pairs=pairs,
        false_alarm_pool=0.0 if is_new_sweep else old.false_alarm_pool,
        false_alarm_account=FalseAlarmAccount() if is_new_sweep else old.false_alarm_account,
        opened_at=started_at if is_new_sweep or not old_state.version else old.opened_at,
        carried_since=carried,
    )
    # The departed senders of the readings that were dropped are no longer needed.
    ledger = Ledger(topology, state, update_senders(evidence, senders, old_state, rate))
    for channel_state in ledger.channels:
        for sender in sorted(restarted if channel_state.model.id in old_channel_ids else uncleared):
            _expect_effects(
                topology, channel_state, indexes[sender], verdicts.get(sender), sender in restarted
            )
        if channel_state.model.segments:
            channel_state.reset_tests(np.isin(channel_state.tests["sender"], [indexes[x] for x in restarted]))
    for sender in opened & usable.keys():
        _require_look(ledger, indexes[sender])
    estimates = {x: y for x, y in state.estimates.items() if x in indexes and x not in restarted}
    return ledger.store_evidence(replace(state, estimates=estimates))
