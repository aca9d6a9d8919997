"""What drives the duration of a sweep that will miss its deadline, and which setting would make it fit."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from vantra.experiment.demand import compute_held_limit
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.forecast import DurationBounds
from vantra.planning.sweeps.workload import Workload
from vantra.protocol.sweeps import DeadlineWarning

# A limit drives the duration if, between the rests, more than this fraction of it is in use.
MIN_UTILIZATION = 0.5


class Overrun(NamedTuple):
    required_seconds: float  # For the whole sweep.
    deadline_seconds: float
    # Means over the active time so far.
    held_loop_count: float
    push_count: float

    @property
    def ratio(self) -> float:
        return self.required_seconds / self.deadline_seconds

    def build_warning(
        self,
        cause: str,
        setting: str,
        value: float | None,
        loop: str | None = None,
        channel: str | None = None,
    ) -> DeadlineWarning:
        hours = math.ceil(self.required_seconds / 3600)
        remedy = f"A deadline of {hours:,} hours would fit"
        remedy += "." if value is None else f", or {setting} of about {value:g}."
        if setting.startswith("min_effect"):
            remedy += " That would hide smaller effects."
        message = (
            f"The sweep needs about {hours:,} hours, but its deadline is {self.deadline_seconds / 3600:.4g}. "
            f"{cause} {remedy} The next sweep continues the pairs that are left."
        )
        return DeadlineWarning(self.required_seconds, setting, value, loop, channel, message)


def explain_limit(
    topology: Topology, workload: Workload, bounds: DurationBounds, overrun: Overrun
) -> DeadlineWarning | None:
    """Return a warning if one of the operator's limits drives the duration."""
    settings, load = topology.settings, workload.push_load
    if load and load.limited_sender and bounds.daily_limit_seconds == max(bounds):
        limit = topology.loops[load.limited_sender].max_pushes_per_day or 0
        cause = f"Loop {load.limited_sender} may push only {limit} times a day."
        return overrun.build_warning(
            cause, "max_pushes_per_day", math.ceil(limit * overrun.ratio), load.limited_sender
        )
    utilization = MIN_UTILIZATION / (1 + settings.min_rest_seconds / settings.max_hold_seconds)
    if (
        fraction := settings.max_held_fraction
    ) < 1 and overrun.held_loop_count > utilization * compute_held_limit(topology):
        cause, value = (
            f"max_held_fraction lets only {fraction:.0%} of the loops hold at once.",
            fraction * overrun.ratio,
        )
        return overrun.build_warning(cause, "max_held_fraction", _round_up(value) if value <= 1 else None)
    if (count := settings.max_concurrent_pushes) and overrun.push_count > utilization * count:
        cause = f"max_concurrent_pushes is only {count}."
        return overrun.build_warning(cause, "max_concurrent_pushes", math.ceil(count * overrun.ratio))
    return None


def explain_channel(
    topology: Topology, workload: Workload, overrun: Overrun, min_effect: float | None
) -> DeadlineWarning:
    """Name the costliest channel, whose smallest effect to find is `min_effect` in its unit, if known."""
    (seconds, loop, channel), *others = workload.costliest_channels
    cause = (
        f"Its costliest channel is {loop}/{channel}, which needs {seconds / 3600:.3g} more hours of holds."
    )
    factor = math.sqrt(overrun.ratio)  # The time to exclude an effect falls with its square.
    if min_effect and all(other.seconds * overrun.ratio < seconds for other in others):
        return overrun.build_warning(
            cause, "min_effect_absolute", _round_up(factor * min_effect), loop, channel
        )
    value = _round_up(factor * topology.settings.min_effect)
    return overrun.build_warning(cause + " Others need nearly as many.", "min_effect", value, loop, channel)


def select_largest_overrun(warnings: Iterable[DeadlineWarning | None]) -> DeadlineWarning | None:
    return max(filter(None, warnings), key=lambda warning: warning.required_deadline_seconds, default=None)


def _round_up(value: float) -> float:
    """Keep two significant digits."""
    digit_count = 1 - math.floor(math.log10(value))
    scale = math.pow(10, digit_count)
    return round(math.ceil(value * scale) / scale, digit_count)
