"""Build the results that several rules derive in the same way."""

import numpy as np

from vantra.detection.arrays import BoolArray
from vantra.detection.model.looks import History
from vantra.detection.rules.interface import (
    ALL_RANGES,
    MIN_DEFICIT,
    Bound,
    MeasuredTests,
    MeasurementRequest,
    RuleResult,
)
from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId


def summarize_members(
    rule_id: RuleId,
    fit: MeasuredTests,
    history: History,
    is_member: BoolArray,
    effects: FloatArray,
    is_pursued: BoolArray,
) -> dict[int, RuleResult]:
    """Return the results under the lags that `is_member` marks. `effects` are by test.

    `is_pursued` marks the responses that need another look. They prevent a clearance, but withdraw none.
    """
    exclusions, planned = fit.exclusions, fit.planned_ranges
    open_ranges = exclusions.open_ranges | is_pursued * ~history.tests["cleared"][:, None]
    open_ranges = np.where(exclusions.is_certain, ALL_RANGES, open_ranges)[:, is_member]
    ranges = ALL_RANGES & ~np.bitwise_or.reduce(open_ranges, axis=1)
    rows = enumerate(zip(effects.tolist(), ranges.tolist(), strict=True))
    results: dict[int, RuleResult] = {test: Bound(x, y) for test, (x, y) in rows if x or y != ALL_RANGES}
    if not len(tests := (ranges & planned != planned).nonzero()[0]):
        return results
    # A shorter pulse than a first one is not told from spikes.
    deficits = np.maximum(exclusions.deficits[tests], is_pursued[tests]) * is_member
    delays = ((deficits > 0) | exclusions.is_certain[tests]) * fit.measurement.family.lags[:, 1] * is_member
    for test, deficit, delay in zip(
        tests.tolist(), deficits.max(axis=1).tolist(), delays.max(axis=1).tolist(), strict=True
    ):
        effect, covered = results[test].effect, results[test].ranges
        results[test] = MeasurementRequest(
            rule_id, deficit=max(deficit, MIN_DEFICIT), delay=delay, effect=effect, ranges=covered
        )
    return results


def request_uncleared(
    request: MeasurementRequest, fit: MeasuredTests, history: History, is_selected: BoolArray
) -> dict[int, RuleResult]:
    """Return `request` for the selected tests, as far as that withdraws no earlier clearance."""
    tests, planned = is_selected.nonzero()[0], fit.planned_ranges
    return {
        test: Bound(ranges=ranges) if ranges & planned == planned else request._replace(ranges=ranges)
        for test, ranges in zip(tests.tolist(), history.tests["cleared"][tests].tolist(), strict=True)
    }
