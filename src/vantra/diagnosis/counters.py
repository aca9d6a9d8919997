"""Remove the wraps and resets of counters from a diagnosis's recordings."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from vantra.detection.readings.counters import unwrap_counter
from vantra.diagnosis.cases import Target
from vantra.diagnosis.recordings import Recording, Series


def unwrap_counters(targets: Iterable[Target], recordings: Sequence[Recording]) -> Sequence[Recording]:
    keys = {(x.receiver, x.channel.id) for x in targets if x.summary.is_counter}

    def unwrap_recording(recording: Recording) -> Recording:
        series = {
            channel: Series(x.start, x.times, unwrap_counter(np.array(x.times), np.array(x.values)).tolist())
            for channel, x in recording.series.items()
            if (recording.receiver, channel) in keys
        }
        return replace(recording, series=recording.series | series)

    return [unwrap_recording(x) for x in recordings] if keys else recordings
