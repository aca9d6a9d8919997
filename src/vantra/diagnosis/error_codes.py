"""Removes a sensor's error codes from the recordings of a diagnosis, by the rules of a sweep."""

from collections.abc import Iterable, Sequence
from functools import partial
from itertools import compress

import numpy as np
from msgspec.structs import astuple, replace

from vantra.detection.readings import error_codes
from vantra.detection.readings.sensor import MIN_SPONTANEOUS_COUNT, Sensor
from vantra.diagnosis.cases import Target
from vantra.diagnosis.recordings import Recording, Series


def remove_error_codes(targets: Iterable[Target], recordings: Sequence[Recording]) -> list[Recording]:
    """Remove the codes that the sweep has recognized, and those that `recordings` show."""
    recordings = list(recordings)
    for (receiver, channel), target in {(x.receiver, x.channel.id): x for x in targets}.items():
        indexes = [i for i, x in enumerate(recordings) if x.receiver == receiver and channel in x.series]
        sensor = _learn_codes(target, [recordings[index] for index in indexes])
        for index in indexes if sensor.list_error_codes() else ():
            recording = recordings[index]
            start, times, values = astuple(recording.series[channel])
            causes = _describe_causes(target, recording)
            is_usable = (~error_codes.mark_unusable_readings(sensor, np.array(values), causes)).tolist()
            series = Series(start, [*compress(times, is_usable)], [*compress(values, is_usable)])
            recordings[index] = replace(recording, series=recording.series | {channel: series})
    return recordings


def _learn_codes(target: Target, recordings: Iterable[Recording]) -> Sensor:
    known_values = dict.fromkeys(target.summary.error_codes, MIN_SPONTANEOUS_COUNT)
    sensor = Sensor(isolated_values=known_values, caused_values=list(target.summary.caused_values))
    holds: list[error_codes.HoldValues] = []
    for recording in recordings:
        if len(values := np.array(recording.series[target.channel.id].values)):
            describe_causes = partial(_describe_causes, target, recording)
            error_codes.update_isolated_values(sensor, values, holds, describe_causes)
            holds.append(error_codes.HoldValues(values))
    return sensor


def _describe_causes(target: Target, recording: Recording) -> error_codes.Causes:
    """Only the sender moves the channel during a recording."""
    times, edges = recording.series[target.channel.id].times, np.array(recording.edges)
    latest_ends = edges[:, 1] + target.expected_lag.total_seconds
    pulses = np.searchsorted(times, np.column_stack([edges, latest_ends]))
    return error_codes.Causes(pulses, np.array([0, len(times)]))
