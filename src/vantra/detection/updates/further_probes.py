"""Measure a coupled sender's further probes again, if one of its responses is released late.

Only a pair's first effect is confirmed by a train. The edges of a late release lie in the pulses of the
sender's other probes, or at an unknown time of a hold's start, and can pass for their responses. Each such
response is therefore listed only if it shows in new looks, which follow a washout and have no other probe.
A probe without a visible response gets such looks too, unless a washout has shown that it has none.
"""

import math
from collections.abc import Sequence

import numpy as np

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.model.step_tests import measure_step
from vantra.detection.readings.phases import CompletedPush, Push
from vantra.detection.rules.release import START_TOLERANCE_TRIALS
from vantra.detection.updates.segments import Readings
from vantra.detection.updates.washouts import count_masked_rises
from vantra.detection.washout_lengths import mark_masked_tests
from vantra.experiment.demand import MIN_REFERENCE_COUNT
from vantra.protocol.verdicts import Verdict


def _has_late_release(channel: ChannelState, sender: int) -> bool:
    shapes = channel.model.neighbors.get(sender, Neighbor()).shapes.values()
    return any(x.is_released_late(channel.trial_seconds) for x in shapes)


def _has_step_test(channel: ChannelState, sender: int, probe: int) -> bool:
    """Return whether the probe's effect rests on step tests, which a new measurement would discard."""
    neighbor = channel.model.neighbors.get(sender, Neighbor())
    step = measure_step(channel, (sender, probe)) if neighbor.step_experiment_limit else None
    return bool(step and (step.is_significant or probe in neighbor.raw_responses))


def list_doubtful_tests(ledger: Ledger, sender: int, verdict: Verdict) -> list[Suspect]:
    """Return the sender's tests that may only show another one's late release, or that their own may mask."""
    doubtful, remeasured = [], ledger.pairs[sender].remeasured_tests
    for index, channel in enumerate(ledger.channels):
        tests = channel.tests
        is_confirmed = (tests["probe"] == verdict.probe_index) & (channel.model.id == verdict.channel)
        is_visible = (tests["sender"] == sender) & (is_confirmed | (tests["score"] > VISIBLE_SCORE))
        if _has_late_release(channel, sender):
            rows = np.flatnonzero(is_visible | mark_masked_tests(ledger, index, sender)).tolist()
            # The confirmed response, or else the clearest one, is the cause of any that the others imitate.
            rows = sorted(rows, key=lambda x: (not is_confirmed[x], -tests["score"][x]))[1:]
        else:  # The looks without a washout may have shown only the immediate part of a response.
            rows = np.flatnonzero(is_visible).tolist()
            rows = [x for x in rows if count_masked_rises(ledger, index, sender, int(tests["probe"][x])) > 1]
        for row in rows:
            probe = int(tests["probe"][row])
            if (channel.model.id, probe) not in remeasured and not _has_step_test(channel, sender, probe):
                doubtful.append(Suspect(index, row))
    return doubtful


def _is_remeasuring(ledger: Ledger, sender: int) -> bool:
    is_coupled, remeasured = np.ones(len(ledger.pairs), bool), ledger.pairs[sender].remeasured_tests
    for channel in ledger.channels:
        is_open = channel.mark_unresolved(channel.planned_ranges, is_coupled)
        probes = channel.tests["probe"][is_open & (channel.tests["sender"] == sender)].tolist()
        if any((channel.model.id, probe) in remeasured for probe in probes):
            return True
    return False


def remeasure_next_test(ledger: Ledger, sender: int, verdict: Verdict) -> None:
    """Discard the looks of one doubtful probe, unless another one is still being measured."""
    doubtful = list_doubtful_tests(ledger, sender, verdict)
    if not doubtful or _is_remeasuring(ledger, sender):
        return
    probe = int(ledger.channels[doubtful[0].channel].tests["probe"][doubtful[0].test])
    for index, row in doubtful:
        channel = ledger.channels[index]
        if channel.tests["probe"][row] != probe:
            continue
        channel.reset_tests(np.arange(len(channel.tests)) == row)
        neighbor = channel.model.neighbors[sender]
        for entries in (neighbor.shapes, neighbor.spreads, neighbor.means):
            entries.pop(probe, None)
        neighbor.unfinished_probes = [x for x in neighbor.unfinished_probes if x != probe]
        ledger.pairs[sender].remeasured_tests.append((channel.model.id, probe))


def drop_released_readings(
    ledger: Ledger, channel: ChannelState, pushes: Sequence[Push], readings: Readings
) -> Readings:
    """Drop the readings in which a sender that is measured again releases what its trials have started.

    The releases of two probes add up there, and would pass for one large and slow response.
    """
    end = -math.inf
    for push in pushes:
        sender = ledger.sender_indexes.get(push.sender)
        if sender is None or not (isinstance(push, CompletedPush) and _has_late_release(channel, sender)):
            continue
        if any(x == channel.model.id for x, _ in ledger.pairs[sender].remeasured_tests):
            seconds = max(x.fall.total_seconds for x in channel.model.neighbors[sender].shapes.values())
            end = max(end, push.sender_hold[0] + seconds + START_TOLERANCE_TRIALS * channel.trial_seconds)
    # Each push keeps its reference. The start of a train's lease does not depend on its draw.
    starts = (x.experiment.lease_start for x in pushes if isinstance(x, CompletedPush))
    end = min(end, min(starts, default=end) - MIN_REFERENCE_COUNT * channel.period_seconds)
    is_kept = readings.times > end
    return readings._replace(times=readings.times[is_kept], values=readings.values[is_kept])
