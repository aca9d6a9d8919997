"""Compare the level at a look with the level at steady washouts, at which no response was on.

A washout is also steady if no trial has started the response. A masked look then has another level.
"""

from vantra.detection.evidence import Washout, WashoutLooks

# In multiples of the smallest event. Drift seldom moves the level this far in a hold, and a slow decay does.
MAX_LEVEL_RANGE = 4.0
# In the same unit, the distance from a level that is corrected for drift.
MAX_CORRECTED_DISTANCE = 3.0
MAX_DRIFT_SECONDS = 3 * 3600.0  # A daily cycle has about a constant slope for this long.


def _predict_level(washout: Washout, time: float) -> float | None:
    """Return the level at `time` on the line through the two nearest steady washouts, if they are near."""
    # Evidence that was stored without times has more levels, which come first.
    points = zip(reversed(washout.steady_times), reversed(washout.steady_levels), strict=False)
    nearest = sorted(points, key=lambda point: abs(point[0] - time))[:2]
    if len(nearest) < 2 or abs(nearest[1][0] - time) > MAX_DRIFT_SECONDS:
        return None
    (first_time, first_level), (second_time, second_level) = nearest
    return first_level + (second_level - first_level) * (time - first_time) / (second_time - first_time)


def has_steady_level(washout: Washout, looks: WashoutLooks, min_event: float) -> bool:
    """Return whether the levels rule out a large response that has masked the `looks`.

    Either the washouts and all looks had one level, or one look had the washouts' level apart from drift.
    That look was not masked, so a response that stays on would have shifted the level at its pulse.
    One washout shows no drift, which could cancel the response, so it covers only the looks of its own hold.
    """
    levels = [*washout.steady_levels, *looks.levels]
    if len(washout.steady_levels) > 1 and max(levels) - min(levels) < MAX_LEVEL_RANGE * min_event:
        return True
    is_unmasked = looks.has_steady_hold or any(
        (expected := _predict_level(washout, time)) is not None
        and abs(level - expected) < MAX_CORRECTED_DISTANCE * min_event
        for time, level in looks.timed_levels
    )
    return is_unmasked and not looks.has_step
