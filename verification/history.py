"""Loads, shrinks and converts the files of a history."""

import dataclasses
import gzip
import heapq
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path

import msgspec

from verification import records
from verification.agent_log import CHECKED_MESSAGES, AgentLog
from verification.plant_log import PlantLog
from verification.records import Actuation, AgentEvent, Injection, Recording, Request, Row, Scan, Verdict
from verification.scenario import Scenario

# Real seconds by which the timestamps of two recording processes may disagree.
CLOCK_ERROR_SECONDS = 0.002


@dataclasses.dataclass
class History:
    scenario: Scenario
    recording: Recording
    plant: PlantLog
    agents: AgentLog
    requests: list[Request]
    scans: list[Scan]
    injections: list[Injection]  # On the plant timeline.
    final_verdicts: list[Verdict]

    @property
    def clock_error(self) -> float:
        return CLOCK_ERROR_SECONDS * self.recording.speed

    @cached_property
    def verdicts(self) -> set[Verdict]:
        """Every verdict that any reader received, also those that were replaced later."""
        return {
            *self.final_verdicts,
            *(verdict for request in self.requests for verdict in request.verdicts),
            *(verdict for scan in self.scans for verdict in scan.changed),
        }

    def has_other_writer(self, loop: str, start: float, end: float) -> bool:
        return any(x.start <= end and start <= x.end and loop in x.overwritten_loops for x in self.injections)

    def list_responses(self, *routes: str) -> list[Request]:
        return [request for request in self.requests if request.route in routes and request.is_successful]


def load_history(scenario: Scenario, directory: Path) -> History:
    """Load the recorder's files from `directory`, and the agents' and plants' logs from anywhere below it."""

    def read_files(pattern: str, row_type: type[Row]) -> Iterator[Row]:
        for path in sorted(directory.glob(pattern)):
            yield from records.read_rows(path, row_type)

    recording = msgspec.json.decode((directory / records.RECORDING_FILE).read_bytes(), type=Recording)
    injections = list(read_files(records.INJECTIONS_FILE, Injection))
    for injection in injections:
        for name in ("start", "injected", "repairing", "end", "backup_start"):
            if (unix_time := getattr(injection, name)) is not None:
                setattr(injection, name, recording.convert_unix_time(unix_time))
    logs = map(_read_events, sorted(directory.glob(f"**/{records.MESSAGES_PATTERN}")))
    return History(
        scenario,
        recording,
        PlantLog(read_files(f"**/{records.ACTUATIONS_PATTERN}", Actuation)),
        AgentLog(heapq.merge(*logs, key=lambda event: event.time)),
        list(read_files(records.REQUESTS_FILE, Request)),
        list(read_files(records.SCANS_FILE, Scan)),
        injections,
        list(read_files(records.VERDICTS_FILE, Verdict)),
    )


def _read_events(path: Path) -> Iterator[AgentEvent]:
    for event in records.read_rows(path, AgentEvent):
        event.host = path.name
        yield event


def compact_logs(load_directory: Path, output_directory: Path) -> None:
    """Copy a load machine's logs, compressed and without the content that no check reads."""
    output_directory.mkdir(parents=True, exist_ok=True)
    for path in load_directory.glob(records.ACTUATIONS_PATTERN):
        (output_directory / f"{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))
    for path in load_directory.glob(records.MESSAGES_PATTERN):
        events = (
            _remove_reading_values(event)
            for event in records.read_rows(path, AgentEvent)
            if event.message is None or event.message.type in CHECKED_MESSAGES
        )
        (output_directory / f"{path.name}.gz").write_bytes(gzip.compress(records.encode_rows(events), 6))


def _remove_reading_values(event: AgentEvent) -> AgentEvent:
    if event.message and (observation := event.message.observation):
        observation.times = [round(time, 1) for time in observation.times]
        for values in observation.readings.values():
            values[:] = [None if value is None else 0 for value in values]
    return event


def write_run_record(history: History, directory: Path) -> None:
    """Add the files that `vantra scenario score` needs beside the recorder's export."""
    faults = (
        {"start": x.start, "end": x.end, "kind": "pause" if "pause" in x.kind else "crash", "target": loop}
        for x in history.injections
        for loop in x.loops
    )
    (directory / "faults.jsonl").write_bytes(records.encode_rows(faults))
    (directory / "actuations.jsonl").write_bytes(records.encode_rows(history.plant.actuations))
