"""The JSON Lines files that a simulation or a demo writes."""

import dataclasses
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import force_setattr

VERDICTS_FILE = "verdicts.jsonl"
ACTUATIONS_FILE = "actuations.jsonl"
FAULTS_FILE = "faults.jsonl"
CHANGES_FILE = "changes.jsonl"
WAITS_FILE = "waits.jsonl"

Mode = Literal["optimize", "hold", "push", "absent"]
RowT = TypeVar("RowT", bound=msgspec.Struct)


class ActuationRow(msgspec.Struct, frozen=True, gc=False):
    time: float
    loop: str
    mode: Mode
    token: int | None = None


class WaitRow(msgspec.Struct, frozen=True, gc=False):
    """A trial waited to be aligned. The waits on both sides of a hold share one row."""

    start: float
    end: float
    loop: str


class FaultRow(msgspec.Struct, frozen=True, gc=False):
    start: float
    end: float
    kind: str
    target: str


class ChangeRow(msgspec.Struct, gc=False):
    """A fleet change that the simulated operator issued."""

    time: float
    kind: str
    loop: str
    saved_at: float | None = None  # When the service acknowledged it.
    applied_at: float | None = None  # When it, or a later change of its loop, was seen in force.
    is_lost: bool = False  # The service acknowledged it, and its newest fleet later lacked it.
    needed_release: bool = False  # The operator had to release the removed loop's quarantine.

    @property
    def delay_seconds(self) -> float | None:
        """The time until the change was in force; None if it never was, or if the service lost it."""
        return None if self.applied_at is None or self.is_lost else self.applied_at - self.time


class EffectRow(msgspec.Struct, frozen=True, gc=False):
    channel: str
    effect: float


class VerdictRow(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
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
    effects: tuple[EffectRow, ...] | None = None  # None in records that list only `channel` and `effect`.


@dataclasses.dataclass
class RunRecord:
    verdicts: list[VerdictRow] = dataclasses.field(default_factory=list)
    actuations: list[ActuationRow] = dataclasses.field(default_factory=list)
    faults: list[FaultRow] = dataclasses.field(default_factory=list)
    changes: list[ChangeRow] = dataclasses.field(default_factory=list)
    waits: list[WaitRow] = dataclasses.field(default_factory=list)


def write_rows(path: Path, rows: Iterable[object]) -> None:
    encode = msgspec.json.Encoder().encode
    with path.open("wb") as file:
        file.writelines(encode(row) + b"\n" for row in rows)


def read_rows(path: Path, row_type: type[RowT]) -> Iterator[RowT]:
    decode = msgspec.json.Decoder(row_type).decode
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            try:
                if not line.isspace():
                    yield decode(line)
            except msgspec.DecodeError as error:
                raise ValueError(f"{path}, line {line_number}: {error}") from None


def _load_rows(path: Path, row_type: type[RowT], *shared_fields: str) -> list[RowT]:
    """The equal texts of `shared_fields` become one object. They are a third of a record's memory."""
    rows = []
    for row in read_rows(path, row_type):
        for field in shared_fields:
            force_setattr(row, field, sys.intern(getattr(row, field)))
        rows.append(row)
    return rows


def load_run_record(directory: Path) -> RunRecord:
    faults_path, changes_path, waits_path = (directory / x for x in (FAULTS_FILE, CHANGES_FILE, WAITS_FILE))
    return RunRecord(
        _load_rows(directory / VERDICTS_FILE, VerdictRow, "sender", "receiver", "channel"),
        _load_rows(directory / ACTUATIONS_FILE, ActuationRow, "loop"),
        list(read_rows(faults_path, FaultRow)) if faults_path.exists() else [],
        list(read_rows(changes_path, ChangeRow)) if changes_path.exists() else [],
        _load_rows(waits_path, WaitRow, "loop") if waits_path.exists() else [],
    )
