"""By sender: the latest violations that reduced it. They outlast the reduction, as agents repeat reports."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from vantra.store.compressing_codec import CompressingCodec
from vantra.store.interface import Entry
from vantra.store.mirror import decode_optional

ONSET_PREFIX = "violation-onset/"
# Four violations of each member of the largest resource. Repeating an evicted one only lowers the amplitude.
MAX_ONSET_COUNT = 4000


class ViolationOnset(msgspec.Struct, frozen=True):
    """Identifies a violation across reports, whose times differ by their network delays."""

    reporter: str
    time: float
    tolerance_seconds: float


class _OnsetLog(msgspec.Struct, frozen=True):
    onsets: tuple[ViolationOnset, ...] = ()


_CODEC = CompressingCodec(_OnsetLog)


class OnsetIndex:
    """The onsets of one sender."""

    def __init__(self, onsets: Iterable[ViolationOnset]) -> None:
        self._onsets: list[ViolationOnset] = []
        self._times: dict[str, list[float]] = defaultdict(list)  # By reporter.
        for onset in onsets:
            self.add_onset(onset)

    def has_onset(self, onset: ViolationOnset) -> bool:
        times = self._times.get(onset.reporter, ())
        return any(abs(onset.time - time) <= onset.tolerance_seconds for time in times)

    def add_onset(self, onset: ViolationOnset) -> None:
        self._onsets.append(onset)
        self._times[onset.reporter].append(onset.time)

    def encode_onsets(self) -> bytes:
        return _CODEC.encode(_OnsetLog(tuple(self._onsets[-MAX_ONSET_COUNT:])))


def decode_onsets(entry: Entry | None) -> OnsetIndex:
    """A corrupt log counts as empty."""
    return OnsetIndex((decode_optional(entry, _CODEC.decode) or _OnsetLog()).onsets)
