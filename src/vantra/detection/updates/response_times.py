"""What is known of a channel's tests apart from its readings: earlier effects, and when responses showed."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.arrays import BoolArray, IndexArray, mark_members
from vantra.detection.channel import CERTAIN_SCORE, STRONG_MULTIPLE, ChannelState
from vantra.detection.evidence import ObservedResponse, PairEvidence, Table
from vantra.detection.model.look_assessment import MAX_REFERENCE_COUNT
from vantra.detection.model.looks import History
from vantra.detection.model.measurement import Measurement
from vantra.fleet.model import Loop
from vantra.protocol.verdicts import Effect, Verdict


class PairContext(NamedTuple):
    """The receiver's pairs, by sender index."""

    pairs: Sequence[PairEvidence]
    verdicts: Mapping[str, Verdict]  # The saved ones, by sender id.
    measured_senders: Collection[int]  # With a valid look in the newest hold.
    train_senders: Collection[int]  # With a train in it.
    loops: Mapping[str, Loop]  # By id.
    is_open: BoolArray | None = None  # By sender; None if all are.
    # The remaining fields are of one channel, by sender and probe.
    released_tests: Collection[tuple[int, int]] = ()  # See `washout.list_released_tests`.
    former_times: Mapping[tuple[int, int], Sequence[float]] = {}  # See `former_responses.list_former_times`.


def _is_stored(channel: ChannelState, sender: int, time: float) -> bool:
    return any(
        0 <= time + 1 - x.start <= x.get_readings()[0][-1] and sender in x.list_measured_senders()
        for x in channel.model.segments
    )


def load_history(context: PairContext, channel: ChannelState, indexes: IndexArray) -> History:
    tests = channel.tests[indexes]
    keys = zip(tests["sender"].tolist(), tests["probe"].tolist(), strict=True)
    positions = {key: position for position, key in enumerate(keys)}
    effects, times = np.zeros(len(tests)), dict[int, list[float]]()
    for sender, neighbor in channel.model.neighbors.items():
        for probe, effect in neighbor.previous_effects.items():
            if (test := positions.get((sender, probe))) is not None:
                effects[test] = effect
                earlier = _list_confirmed_times(context, sender, channel.model.id, probe)
                if earlier and not _has_own_times(context, sender, channel.model.id, probe):
                    times[test] = earlier
    former = {positions[x]: list(y) for x, y in context.former_times.items() if x in positions}
    times, former_tests = times | former, set(former)
    for sender, pair in enumerate(context.pairs):
        for response in pair.observed_responses:
            test = positions.get((sender, response.probe))
            if (
                test is not None
                and response.channel == channel.model.id
                and response.time not in map(int, former.get(test, ()))
                and not _is_stored(channel, sender, response.time)
            ):
                times.setdefault(test, []).append(response.time)
                if _list_confirmed_times(context, sender, response.channel, response.probe):
                    former_tests.add(test)
    is_measured = np.array([x.experiment_count > 0 or x.is_confirmed for x in context.pairs])
    is_measured[list(context.measured_senders)] = True
    confirmed = [
        x for x, y in channel.model.neighbors.items() if y.is_confirmed and context.pairs[x].is_confirmed
    ]
    is_confirmed = mark_members(tests["sender"], confirmed)
    released = [positions[x] for x in context.released_tests if x in positions]
    return History(tests, effects, times, is_confirmed, is_measured[tests["sender"]], former_tests, released)


def _list_confirmed_times(context: PairContext, sender: int, channel_id: str, probe: int) -> list[float]:
    """Return when an earlier sweep saw a test's response, unless this one has confirmed the pair again."""
    verdict = context.verdicts.get(context.pairs[sender].sender)
    if verdict is None or context.pairs[sender].is_confirmed:
        return []
    return list_response_times(verdict, channel_id, probe)


def _has_own_times(context: PairContext, sender: int, channel_id: str, probe: int) -> bool:
    """Return whether the sweep of the pair's verdict has dated the test apart from the confirmed one."""
    pair = context.pairs[sender]
    return any(
        (x.channel, x.probe) == (channel_id, probe) and is_earlier_response(x, context.verdicts[pair.sender])
        for x in pair.observed_responses
    )


def is_earlier_response(response: ObservedResponse, verdict: Verdict) -> bool:
    return verdict.coupled and response.time <= (verdict.revised_at or verdict.decided_at)


def list_dated_tests(verdict: Verdict) -> list[tuple[str, int]]:
    """Return the channel and the probe of each certain effect from `min_effect` on."""
    effects = (x for x in verdict.list_effects() if abs(x.effect) >= (x.min_effect or 0.0))
    tests = dict.fromkeys((x.channel, x.probe_index) for x in effects)
    return [x for x in tests if list_response_times(verdict, *x)]


def _is_certain(effect: Effect) -> bool:
    """The error of a large effect includes the pulses at other hours, in which it was absent.

    So such an effect is certain whatever its error, unless it is extrapolated beyond its pushes.
    """
    is_reached = (effect.lag_seconds or 0.0) <= (effect.longest_push_seconds or 0.0)
    is_large = effect.min_effect is not None and abs(effect.effect) >= STRONG_MULTIPLE * effect.min_effect
    return (is_large and is_reached) or abs(effect.effect) > CERTAIN_SCORE * effect.effect_error


def list_response_times(verdict: Verdict, channel_id: str, probe: int) -> list[float]:
    """Return when the sweep of `verdict` saw a test's response, or nothing if that response is uncertain."""
    for index, effect in enumerate(verdict.list_effects()):
        if (effect.channel, effect.probe_index) == (channel_id, probe) and (not index or _is_certain(effect)):
            return [start for start, _ in verdict.evidence_spans] or [verdict.decided_at]
    return []


def write_response_times(
    context: PairContext,
    channel: ChannelState,
    senders: Sequence[int],
    tests: Table,
    fit: Measurement,
    history: History,
) -> None:
    channel_id, observed = channel.model.id, {x: context.pairs[x].observed_responses for x in senders}
    for sender in senders:
        pair = context.pairs[sender]
        pair.required_windows.pop(channel_id, None)
        pair.window_expiries.pop(channel_id, None)
        pair.observed_responses = [x for x in pair.observed_responses if x.channel != channel_id]
    for test, assessment in fit.assessments.items():
        if assessment.is_recurrent:
            sender, probe = tests[["sender", "probe"]][test].item()
            earlier = [  # The saved verdict has the other times.
                x
                for x in history.response_times.get(test, ())
                if not history.previous_effects[test]
                or ObservedResponse(channel_id, probe, int(x)) in observed[sender]
            ]
            context.pairs[sender].observed_responses += [
                ObservedResponse(channel_id, probe, int(time))
                for time in [*earlier, *assessment.response_times][-MAX_REFERENCE_COUNT:]
            ]
