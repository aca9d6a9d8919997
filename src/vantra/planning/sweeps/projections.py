"""When a projection that exceeds the available time is trusted enough to give up pairs.

A channel's first noise and lag estimates can overstate its cost more than tenfold.
See journal/sweep-deadline.md.
"""

from collections.abc import Mapping

# Weekly sweeps that can still use this one's evidence. Work that they could finish is not given up.
FOLLOWING_SWEEP_COUNT = 2
# A projection's decline is measured over this fraction of the time of all those sweeps: one day.
OBSERVATION_FRACTION = 1 / (7 * (1 + FOLLOWING_SWEEP_COUNT))
# Before the first round, a projection that is this many times too large needs no observation.
OPENING_MARGIN = 4.0
# Later, a cancelled round may have left a few readings that inflate it, although no held time is counted.
OPENING_TRIALS = 20


class ProjectionHistory:
    """It is not durable: a failover only postpones its conclusions."""

    def __init__(self) -> None:
        self._baselines: dict[str, tuple[float, float]] = {}  # By receiver: active and projected seconds.

    def record_projections(
        self, projections: Mapping[str, float], active_seconds: float, remaining_seconds: float
    ) -> list[str]:
        """`projections` are all that do not fit. Return the receivers whose measured decline is too slow."""
        interval_seconds = OBSERVATION_FRACTION * (active_seconds + remaining_seconds)
        baselines, receivers = {}, []
        for receiver, seconds in projections.items():
            start, start_seconds = self._baselines.get(receiver, (active_seconds, seconds))
            if (elapsed_seconds := active_seconds - start) >= interval_seconds:
                if (start_seconds - seconds) / elapsed_seconds * remaining_seconds < seconds:
                    receivers.append(receiver)
                start, start_seconds = active_seconds, seconds
            baselines[receiver] = start, max(start_seconds, seconds)
        self._baselines = baselines
        return receivers
