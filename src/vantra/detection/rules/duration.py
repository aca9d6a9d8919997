"""The duration rule: each full probe has had a push that outlasts the onset of a queue, a quota or a relay.

Such a response leaves no trace in a shorter pulse. The cost of a long push grows with the number of loops
that hold for it, so only a channel with few senders requires one. See journal/long-pushes.md.
"""

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import PairEvidence
from vantra.detection.rules.interface import MeasurementRequest
from vantra.experiment.rule_ids import RuleId

MAX_PUSH_TRIALS, MAX_PUSH_SECONDS = 20, 300.0
# Of the hold cap: one long push, and those of two full probes of all senders together.
MAX_HOLD_FRACTION, TOTAL_HOLD_FRACTION = 1 / 6, 1.2
MAX_SENDER_COUNT = 6
MIN_SERVED_FRACTION = 0.85  # Of the requested width.
MAX_UNIT_RATIO = 3.0  # Of the noise unit to the noise between excursions.


def compute_push_seconds(channel: ChannelState, sender_count: int) -> float:
    """Return the width of a long push, or 0 if a channel with `sender_count` senders requires none."""
    if not 0 < sender_count <= MAX_SENDER_COUNT:
        return 0.0
    fraction = min(TOTAL_HOLD_FRACTION / (2 * sender_count), MAX_HOLD_FRACTION)
    seconds = min(
        MAX_PUSH_SECONDS, MAX_PUSH_TRIALS * channel.trial_seconds, fraction * channel.max_hold_seconds
    )
    return round(seconds / channel.settings.trial_seconds) * channel.settings.trial_seconds


def evaluate_rule(
    fit: ChannelState, history: PairEvidence, sender: int, sender_count: int
) -> dict[int, MeasurementRequest]:
    """Return the requests for the full probes of `sender`, by probe."""
    seconds = compute_push_seconds(fit, sender_count)
    if history.is_washed_out and not any(history.ruled_out_releases.values()):
        return {}  # The holds that had no room for a washout have none for a long push.
    if fit.model.noise.unit > MAX_UNIT_RATIO * fit.quiet_scale:
        return {}  # One pulse shows nothing amid frequent excursions. The raw readings set its width.
    min_seconds = seconds - fit.settings.trial_seconds
    if history.long_push_limit:  # The sender's limits may have shortened the requested pulse.
        min_seconds = min(min_seconds, MIN_SERVED_FRACTION * seconds)
    probes = [
        probe
        for probe, factor in enumerate(fit.list_probe_factors(sender))
        if factor == 1 and history.push_seconds.get(probe, 0.0) < min_seconds
    ]
    # Consecutive probes are opposite. Within one hold, each would cancel what the other has accumulated.
    probes = [x for x in probes if x % 2 == probes[0] % 2]
    return dict.fromkeys(probes, MeasurementRequest(RuleId.DURATION, width_seconds=seconds))
