"""Keep the loops that optimize during a sizing train from biasing the size.

A tuner that reacts to a long push looks like a slow part of the response. Holding every loop on the resource
prevents that, but most sizing trains only show that there is no slow part. So the cleared loops optimize,
and such a train counts only if it leaves the size unchanged. Otherwise it is repeated while all loops hold.
"""

from collections import defaultdict
from collections.abc import Collection

from vantra.detection.channel import VISIBLE_SCORE
from vantra.detection.ledger import Ledger

# Trains after a confirmation measure a slow effect until it has this relative error.
MAX_RELATIVE_ERROR = 0.125
MAX_ERROR_MULTIPLE = 2.0  # A size is stated to be within this many errors.
MAX_LAG_RATIO = 1.5  # First looks size a response up to this multiple of the own lag, plus one trial.


def is_sizing_exposed(ledger: Ledger, sender: int) -> bool:
    """Return whether the cleared loops optimize during the next sizing train of `sender`.

    A response with a longer lag or another shape than the channel's has no precise size yet to compare with.
    """
    pair, is_irregular = ledger.pairs[sender], False
    for channel in ledger.channels:
        if neighbor := channel.model.neighbors.get(sender):
            max_seconds = MAX_LAG_RATIO * channel.own_lag.total_seconds + channel.trial_seconds
            seconds = (neighbor.lag or channel.own_lag).total_seconds
            is_irregular |= bool(neighbor.shapes) or seconds > max_seconds
    return pair.is_confirmed and not (pair.needs_held_relays or is_irregular)


def record_unsized_effects(ledger: Ledger, sender: int) -> None:
    """Keep the effects of `sender` from before its first sizing train."""
    pair = ledger.pairs[sender]
    for channel in ledger.channels:
        rows = channel.tests[["probe", "effect"]][channel.tests["sender"] == sender]
        pair.unsized_effects.setdefault(channel.model.id, dict(rows.tolist()))


def discard_relayed_sizes(ledger: Ledger, index: int, senders: Collection[int]) -> bool:
    """Discard the sizing trains of `senders` in the newest segment that a relay may have changed a size with.

    Return whether the tests of the channel at `index` are outdated.
    """
    channel, is_outdated = ledger.channels[index], False
    for sender in senders:
        pair, tests = ledger.pairs[sender], channel.tests
        earlier = defaultdict(float, pair.unsized_effects[channel.model.id])
        rows = tests[(tests["sender"] == sender) & (tests["score"] > VISIBLE_SCORE)]
        has_changed = any(
            abs(effect - earlier[probe]) > max(MAX_ERROR_MULTIPLE * error, MAX_RELATIVE_ERROR * abs(effect))
            for probe, effect, error in rows[["probe", "effect", "error"]].tolist()
        )
        if has_changed and channel.discard_exposed_looks(sender, channel.model.segments[-1:]):
            pair.sizing_count -= not pair.needs_held_relays
            pair.needs_held_relays = is_outdated = True
    return is_outdated
