"""Compare the level of a look with a linear drift that distant washouts have verified.

The holds of a cohort can be many hours apart. Two such washouts cannot show that the drift between them is
linear, but a third one can. See journal/limited-holds.md.
"""

from vantra.detection.evidence import Washout

MAX_LINE_DISTANCE = 2.0  # In multiples of the smallest event.
# Of the line's duration: how far a look may lie outside it, and how far one washout must lie inside it.
MARGIN_FRACTION = 0.2


def is_on_drift_line(washout: Washout, time: float, level: float, min_event: float) -> bool:
    """Return whether `level` at `time` and the nearest steady washouts lie on one line.

    Only the smallest set of washouts that spans `time` is tested, so that a masked look has one chance.
    """
    points = zip(reversed(washout.steady_times), reversed(washout.steady_levels), strict=False)
    nearest = sorted(points, key=lambda point: abs(point[0] - time))
    for count in range(3, len(nearest) + 1):
        (start, start_level), *inner, (end, end_level) = sorted(nearest[:count])
        margin = MARGIN_FRACTION * (end - start)
        if start - margin < time < end + margin and any(start + margin < x < end - margin for x, _ in inner):
            slope = (end_level - start_level) / (end - start)
            distances = (abs(y - start_level - slope * (x - start)) for x, y in [*inner, (time, level)])
            return max(distances) < MAX_LINE_DISTANCE * min_event
    return False
