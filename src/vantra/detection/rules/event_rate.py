"""The event-rate rule: outliers, level shifts and error codes meet a test's pulses only by chance."""

from collections.abc import Sequence

import numpy as np

from vantra.detection.model import kalman
from vantra.detection.model.events import MAX_COINCIDENCE_SCORE, SIGNIFICANT_SCORE, list_edges, mark_pulses
from vantra.detection.model.looks import History
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.responses import LagRange
from vantra.detection.rules.interface import MeasuredTests, MeasurementRequest, RuleResult
from vantra.detection.rules.results import request_uncleared
from vantra.experiment.rule_ids import RuleId

# Evenly spaced pulses can keep meeting a periodic load. After these looks, only a significant score counts.
MAX_PERIODIC_LOOK_COUNT = 6


def _has_only_spikes(fits: Sequence[SegmentFit], sender: int, probe: int, delay: float) -> bool:
    """Return whether the fits have spikes and no level shift within `delay` of the probe's pulses.

    The edges of a response could be in any fit of a periodic load, or of a response to `sender`.
    """
    has_spike = False
    for fit in fits:
        is_near = mark_pulses(fit.design.times, list_edges(fit.segment, sender, probe) + np.array([0, delay]))
        if fit.model.lines or sender in fit.model.neighbors or fit.extras[kalman.SHIFTS, is_near].any():
            return False
        has_spike |= bool(fit.extras[kalman.SPIKES, is_near].any())
    return has_spike


def evaluate_rule(fit: MeasuredTests, history: History) -> dict[int, RuleResult]:
    scores, measurement = fit.coincidences.scores, fit.measurement
    request = MeasurementRequest(RuleId.EVENT_RATE, deficit=1.0)
    results = request_uncleared(
        request, fit, history, fit.coincidences.is_rate_open & ~measurement.is_partial
    )
    family, is_open = measurement.family, scores > MAX_COINCIDENCE_SCORE
    if any(x.model.lines for x in measurement.fits[-1:]):
        is_open &= measurement.look_counts <= MAX_PERIODIC_LOOK_COUNT
    # The score counts only the events up to this long after a pulse.
    delay = float(family.lags[family.ranges != LagRange.DELAYED, 1].max())
    results |= request_uncleared(request._replace(delay=delay), fit, history, is_open)
    # The fall that belongs to a coincident rise may be at any delay. A spike has shown its fall already.
    for test in (is_open & (fit.coincidences.residual_scores >= scores)).nonzero()[0].tolist():
        sender, probe = history.tests[["sender", "probe"]][test].item()
        is_open[test] = not _has_only_spikes(measurement.fits, sender, probe, delay)
    request = request._replace(delay=float(family.lags[:, 1].max()))
    results |= request_uncleared(request, fit, history, is_open)
    return results | dict.fromkeys((scores >= SIGNIFICANT_SCORE).nonzero()[0].tolist(), request)
