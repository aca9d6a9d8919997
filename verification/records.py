"""The rows of a history's files. Times are on the plant timeline unless a docstring says otherwise."""

import gzip
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

RECORDING_FILE = "recording.json"
REQUESTS_FILE = "requests.jsonl"
SCANS_FILE = "scans.jsonl"
INJECTIONS_FILE = "injections.jsonl"
VERDICTS_FILE = "verdicts.jsonl"
MESSAGES_PATTERN = "*.messages.jsonl*"
ACTUATIONS_PATTERN = "*.actuations.jsonl*"

Pair = tuple[str, str]
Row = TypeVar("Row")


class Actuation(msgspec.Struct, gc=False):
    time: float
    loop: str
    mode: Literal["optimize", "hold", "push"]
    token: int | None = None


class Observation(msgspec.Struct):
    """Its times are service time."""

    round_id: int
    start: float
    end: float
    times: list[float]
    readings: dict[str, list[float | None]]


class Hold(msgspec.Struct, array_like=True):
    loop: str
    start: float
    end: float
    confirmations: list[str] = []  # Experiment ids.


class Train(msgspec.Struct, array_like=True):
    start: float
    cell_seconds: float
    cell_count: int
    probe_index: int
    opposite_probe_index: int | None = None  # In a paired train, the other cells push it.
    gap_seconds: float = 0.0  # The neutral end of each cell of a paired train.


class Experiment(msgspec.Struct, array_like=True):
    id: str
    sender: str
    pulses: list[tuple[float, float, int]]  # Start, end and probe.
    amplitude: float = 1
    train: Train | None = None


class Message(msgspec.Struct, omit_defaults=True):
    """The checked fields of all message types."""

    type: str
    experiment_id: str | None = None
    token: int | None = None
    # In service time: the earliest and latest time of the rise, then of the fall.
    pulses: list[tuple[float, float, float, float]] = []
    void_reason: str | None = None
    incarnation: str | None = None  # In a release: the holder, if the proof is on its behalf.
    round_id: int | None = None
    observation: Observation | None = None
    stop_ids: list[str] = []
    hold: Hold | None = None
    experiments: list[Experiment] = []
    start: float = 0  # With `end`, the service times of a `HoldProgress`.
    end: float = 0
    epoch: int = 0
    channel: str | None = None


class AgentEvent(msgspec.Struct, omit_defaults=True):
    time: float
    loop: str
    event: Literal["connected", "sent", "received", "closed"]
    message: Message | None = None
    endpoint: str | None = None  # Of a new connection.
    host: str = ""  # The name of the log. A loop's hosts share no state directory.


class Verdict(msgspec.Struct, frozen=True, gc=False):
    sender: str
    receiver: str
    coupled: bool
    channel: str
    rise: float
    fall: float
    threshold: float
    effect: float
    token: int
    tokens: tuple[int, ...]
    version: int
    decided_at: float  # Service time.
    sweep_id: int = 0
    revised_at: float | None = None  # When a later hold or lag policy completed a coupling's effects.
    is_provisional: bool = False

    @property
    def pair(self) -> Pair:
        return self.sender, self.receiver

    @property
    def is_withdrawn(self) -> bool:
        return self.is_provisional and not self.coupled


class Request(msgspec.Struct, omit_defaults=True):
    """One HTTP request. `status` is 0 if no response arrived."""

    start: float
    end: float
    node: int
    route: str
    status: int
    arguments: dict[str, Any] = {}
    revision: int | None = None
    verdicts: list[Verdict] = []
    result: Any = None  # The body of a response that is not a map read.

    @property
    def is_successful(self) -> bool:
        return 200 <= self.status < 300


class Scan(msgspec.Struct):
    """A paged read of all verdicts, as its difference from the previous one. Times are the first page's."""

    start: float
    end: float
    page_revisions: list[int]
    changed: list[Verdict] = []
    removed: list[Pair] = []
    duplicate_count: int = 0


class Injection(msgspec.Struct, omit_defaults=True):
    """A fault. In the file, its times are Unix time on the recorder's machine.

    It takes effect between `start` and `injected`, and lasts at least until `repairing`. By `end`, its
    targets have recovered. A fault with exactly one of `nodes` is subject to the failover limit.
    """

    kind: str
    start: float
    injected: float
    repairing: float
    end: float
    nodes: list[int] = []  # Indexes into the recorder's endpoints.
    loops: list[str] = []  # Loops whose process is stopped.
    removes_quorum: bool = False  # `nodes` cannot reach a majority.
    overwritten_loops: list[str] = []  # Loops that have a second process or another writer.
    backup_start: float | None = None  # The fault restores a backup that was started at this time.


class Recording(msgspec.Struct):
    """The time base of a history, and the cluster's state when the recorder stopped."""

    speed: float
    unix_origin: float  # The Unix time of plant time 0.
    node_count: int
    export_start: float
    export_end: float
    sweep: dict[str, Any] | None
    audit_targets: list[str]
    endpoints: list[str] = []

    def convert_unix_time(self, unix_time: float) -> float:
        return (unix_time - self.unix_origin) * self.speed


def read_rows(path: Path, row_type: type[Row]) -> Iterator[Row]:
    """Decode a JSON Lines file, except an unterminated last line that its writer has not finished."""
    decoder = msgspec.json.Decoder(row_type)
    with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as lines:
        yield from (decoder.decode(line) for line in lines if line.endswith(b"\n"))


def encode_rows(rows: Iterable[object]) -> bytes:
    return msgspec.json.Encoder().encode_lines(rows)


def append_row(path: Path, row: object) -> None:
    with path.open("ab", buffering=0) as file:
        file.write(encode_rows([row]))
