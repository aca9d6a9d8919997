"""Select the changes between readings that an irregular response may cause, which are no noise.

Without them, the noise unit of a channel with frequent spikes is that of its calm readings. Every spike then
passes for a response, which keeps the unit low. So they count as noise if they are about as frequent in the
readings that no irregular sender reaches.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, Neighbor
from vantra.detection.model import events
from vantra.detection.model.bursts import list_burst_senders
from vantra.detection.model.coincidences import list_events, mark_abrupt_changes
from vantra.detection.model.imitation import is_replicated
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS

# Unreached readings show that abrupt changes are noise if they have at least this many of them, and at least
# this fraction of the rate in all readings.
MIN_UNREACHED_EVENT_COUNT, MIN_UNREACHED_RATE_FRACTION = 8, 0.25
MIN_EQUAL_RATE_FRACTION = 0.85  # From this fraction on, the reached readings count too.
DECAY_TIME_CONSTANTS = 3.0  # After these, the rest of a response changes too slowly to be abrupt.


def _list_coincident_senders(channel: ChannelState, fits: Sequence[SegmentFit]) -> set[int]:
    """Return the senders whose pulses coincide with abrupt changes; at least the likeliest one."""
    history, lag, period_seconds = list_events(channel, fits), channel.own_lag, channel.period_seconds
    keys = {(x, y) for fit in fits for x, y, is_valid in fit.design.looks.tolist() if is_valid}
    scores = {key: events.score_coincidence(history, *key, lag, period_seconds) for key in keys}
    min_score = min(max(scores.values(), default=0.0), events.SIGNIFICANT_SCORE)
    return {sender for (sender, _), score in scores.items() if score >= min_score}


def _list_response_durations(
    channel: ChannelState, fits: Sequence[SegmentFit], max_regular_size: float
) -> dict[int, float]:
    """Return, by irregular sender, for how many seconds a response may outlast a pulse or a trial."""
    neighbors, model, durations = channel.model.neighbors, channel.build_signal_model(), {}
    coincident = _list_coincident_senders(channel, fits) if channel.model.noise.has_coincidence else set()
    for sender in (coincident | neighbors.keys()) - list_burst_senders(channel):
        neighbor = neighbors.get(sender, Neighbor())
        has_unknown_delay = sender in coincident or bool(neighbor.spreads)
        is_large = neighbor.size > max_regular_size and is_replicated(channel, sender)
        if has_unknown_delay or is_large or neighbor.shapes:
            lags = [model.get_lag(sender), *(x.fall for x in neighbor.shapes.values())]
            trial_count = MAX_LONG_DELAY_TRIALS if has_unknown_delay else MAX_EXCESS_DELAY_TRIALS
            durations[sender] = trial_count * channel.trial_seconds + max(
                x.delay + DECAY_TIME_CONSTANTS * x.time_constant for x in lags
            )
    return durations


def _mark_reached_readings(fit: SegmentFit, durations: Mapping[int, float]) -> BoolArray:
    """Mark the readings that may respond to a pulse or a trial of a sender in `durations`."""
    times, explorers = fit.design.times, np.frombuffer(fit.segment.explorers, EXPLORER_DTYPE)
    holds = {sender: (start, end) for sender, start, end, *_ in explorers.tolist()}
    is_reached = np.zeros(len(times), bool)
    for sender, seconds in durations.items():
        start, end = holds.get(sender, (0.0, np.inf))
        is_reached |= (times <= start + seconds) | (times > end)
        edges = events.list_edges(fit.segment, sender) + np.array([0.0, seconds])
        is_reached |= events.mark_pulses(times, edges)
    return is_reached


def mark_irregular_changes(
    channel: ChannelState, fits: Sequence[SegmentFit], max_regular_size: float
) -> list[BoolArray]:
    """Mark, by fit and reading, the changes that the noise unit leaves out.

    The misfit of a response above `max_regular_size` has abrupt changes too.
    """
    if not (durations := _list_response_durations(channel, fits, max_regular_size)):
        return [np.zeros(len(fit.design.times), bool) for fit in fits]
    abrupt_marks = [mark_abrupt_changes(channel, fit) for fit in fits]
    reached_marks = [_mark_reached_readings(fit, durations) for fit in fits]
    is_abrupt, is_unreached = np.concatenate(abrupt_marks), ~np.concatenate(reached_marks)
    if (count := np.count_nonzero(is_abrupt & is_unreached)) < MIN_UNREACHED_EVENT_COUNT:
        return abrupt_marks
    if (rate_fraction := count / is_unreached.sum() / is_abrupt.mean()) < MIN_EQUAL_RATE_FRACTION:
        return reached_marks if rate_fraction >= MIN_UNREACHED_RATE_FRACTION else abrupt_marks
    # The senders add no abrupt changes, so only one that exceeds those of the noise can be their misfit.
    sizes = [np.abs(np.diff(x.residuals, prepend=x.residuals[0])) * x.design.scale for x in fits]
    max_size = np.concatenate(sizes)[is_abrupt & is_unreached].max()
    return [x > max_size for x in sizes]
