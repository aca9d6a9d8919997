"""Checks an observation before it reaches the detector."""

import math

from vantra.coordinator.errors import InvalidMessageError
from vantra.experiment.round_index import RoundIndex
from vantra.protocol.records import Observation

# How far an observation may extend beyond its planned hold, in units of the loop's hold cap.
MAX_OVERRUN_CAPS = 1.0


def validate_observation(observation: Observation, index: RoundIndex) -> None:
    settings, loop = index.topology.settings, index.topology.loops[observation.loop]
    hold, times = index.holds[loop.id], observation.times
    margin = MAX_OVERRUN_CAPS * loop.get_max_hold_seconds(settings)
    earliest, latest = hold.start - margin, hold.end + margin
    if observation.abort_reason is None and loop.channels and not times:
        raise InvalidMessageError("a hold without readings must have an abort_reason")
    if observation.start == observation.end and math.isfinite(observation.start) and not times:
        return
    if not earliest <= observation.start <= observation.end <= latest:
        raise InvalidMessageError(
            f"start={observation.start} and end={observation.end} do not match the planned hold"
        )
    max_count = math.ceil((latest - earliest) / loop.get_trial_seconds(settings))
    if len(times) > max_count:
        raise InvalidMessageError(f"times may have {max_count} items, got {len(times)}")
    if not all(a < b for a, b in zip([earliest, *times], [*times, latest], strict=True)):
        raise InvalidMessageError(f"times must increase strictly between {earliest} and {latest}")
    if len(observation.time_errors) != len(times) or not all(
        0 <= x < math.inf for x in observation.time_errors
    ):
        raise InvalidMessageError(f"time_errors must have {len(times)} finite values of at least 0")
    lengths = {channel_id: len(values) for channel_id, values in observation.readings.items()}
    if times and lengths != {channel.id: len(times) for channel in loop.channels}:
        raise InvalidMessageError(f"readings must have {len(times)} values for each channel of the loop")
    if times and observation.abort_reason is None and min(observation.time_errors) > margin:
        raise InvalidMessageError(f"every item of time_errors exceeds the hold cap of {margin} s")


def describe_unusable_readings(observation: Observation) -> str | None:
    """Return the fault to publish if a whole hold has no finite reading of some channel."""
    for channel_id, values in observation.readings.items():
        if values and observation.abort_reason is None and not any(map(math.isfinite, values)):
            return f"channel={channel_id!r} had no finite reading in a whole hold"
    return None
