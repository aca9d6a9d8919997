"""A guardrail violation with its suspects, and the copies that outlast a node until the store has it."""

import asyncio
import logging
import zlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import msgspec

from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.safety.stop_storage import StopStorage
from vantra.coordinator.tasks import RequestTasks
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.interface import StoreError

logger = logging.getLogger(__name__)

_SUFFIX = ".violations"
_SINGLE_SUFFIX = ".violation"  # A file of an earlier release, which has one `ViolationReport`.


class SuspectPush(msgspec.Struct, frozen=True):
    experiment_id: str
    sender: str
    amplitude: float
    push_values: tuple[dict[str, float], ...]  # Of each probe, at `amplitude`.
    start: float
    end: float  # As planned; it counts only if the lease's record is deleted.


class ViolationReport(msgspec.Struct, frozen=True):
    """Each of `suspects` may be the cause if its push was in force at some time from `since` on."""

    reporter: str
    since: float
    suspects: tuple[SuspectPush, ...]


class _ReportBatch(msgspec.Struct, frozen=True):
    suspects: list[SuspectPush]
    reports: list[tuple[str, float, list[int]]]  # `reporter`, `since` and indexes in `suspects`.

    def list_reports(self) -> list[ViolationReport]:
        return [
            ViolationReport(reporter, since, tuple(self.suspects[index] for index in indexes))
            for reporter, since, indexes in self.reports
        ]


_CODEC = Codec(_ReportBatch)
_SINGLE_CODEC = Codec(ViolationReport)
_RECORD_VIOLATIONS = PeerMethod("record_violations", _ReportBatch, bool, timeout_factor=1.0)


def _build_batch(reports: Sequence[ViolationReport]) -> _ReportBatch:
    batch, indexes = _ReportBatch([], []), dict[tuple[str, float, float], int]()
    for report in reports:
        keys = [(x.experiment_id, x.start, x.end) for x in report.suspects]
        for key, suspect in zip(keys, report.suspects, strict=True):
            if key not in indexes:
                indexes[key] = len(batch.suspects)
                batch.suspects.append(suspect)
        batch.reports.append((report.reporter, report.since, [indexes[key] for key in keys]))
    return batch


@dataclass(slots=True, eq=False)
class _PendingReport:
    report: ViolationReport
    due_time: float  # Event-loop time.
    file_name: str = ""


class _CopyQueue:
    """Copies all of its reports at once when the oldest is due, so at most once in each delay."""

    def __init__(self, copy_reports: Callable[[list[_PendingReport]], Awaitable[None]]) -> None:
        self._copy_reports = copy_reports
        self._reports: dict[_PendingReport, None] = {}
        self._has_reports = asyncio.Event()

    def add_report(self, pending: _PendingReport) -> None:
        self._reports[pending] = None
        self._has_reports.set()

    def discard_report(self, pending: _PendingReport) -> None:
        self._reports.pop(pending, None)

    async def run(self) -> None:
        while True:
            while not self._reports:
                self._has_reports.clear()
                await self._has_reports.wait()
            oldest = next(iter(self._reports))
            await asyncio.sleep(oldest.due_time - asyncio.get_running_loop().time())
            if oldest in self._reports:
                reports, self._reports = list(self._reports), {}
                await self._copy_reports(reports)


class ReportCopies:
    """A report that the store lacks after `delay_seconds` goes to this node's disk, and to its peers."""

    def __init__(
        self,
        storage: StopStorage,
        peers: Peers,
        tasks: RequestTasks,
        save_report: Callable[[ViolationReport], Awaitable[object]],
        delay_seconds: float,
    ) -> None:
        """`save_report` returns once the store has the report. It gets those of files and of peers."""
        self._storage = storage
        self._peers = peers
        self._tasks = tasks
        self._save_report = save_report
        self._delay_seconds = delay_seconds
        self._disk_queue, self._peer_queue = _CopyQueue(self._write_file), _CopyQueue(self._inform_peers)
        self._file_reports: dict[str, set[_PendingReport]] = {}  # By name: those that the store lacks.
        peers.register_handler(_RECORD_VIOLATIONS, self._accept_batch)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._disk_queue.run())
            group.create_task(self._peer_queue.run())

    @contextmanager
    def retain_report(self, report: ViolationReport, *, informs_peers: bool = True) -> Iterator[None]:
        """The block saves `report` in the store. If the block fails or is cancelled, its file remains."""
        pending = _PendingReport(report, asyncio.get_running_loop().time() + self._delay_seconds)
        queues = (self._disk_queue, self._peer_queue) if informs_peers else (self._disk_queue,)
        for queue in queues:
            queue.add_report(pending)
        yield
        for queue in queues:
            queue.discard_report(pending)
        if remaining := self._file_reports.get(pending.file_name):
            remaining.discard(pending)
            if not remaining:
                del self._file_reports[pending.file_name]
                self._delete_file(pending.file_name)

    def resume_files(self) -> None:
        """Continue what an earlier worker of this node has left."""
        for name, value in self._storage.load_values().items():
            try:
                if name.endswith(_SUFFIX):
                    self._tasks.start_task(self._resume_file(name, _CODEC.decode(value).list_reports()))
                elif name.endswith(_SINGLE_SUFFIX):
                    self._tasks.start_task(self._resume_file(name, [_SINGLE_CODEC.decode(value)]))
            except StoredFormatError as error:
                logger.error("Cannot read the guardrail violations in the file name=%r: %s", name, error)

    async def _resume_file(self, name: str, reports: list[ViolationReport]) -> None:
        await asyncio.gather(*map(self._save_report, reports))
        self._delete_file(name)

    def _delete_file(self, name: str) -> None:
        with suppress(OSError):  # A repeated report changes nothing.
            self._storage.delete_value(name)

    async def _write_file(self, reports: list[_PendingReport]) -> None:
        value = _CODEC.encode(_build_batch([x.report for x in reports]))
        name = f"{zlib.crc32(value):08x}{_SUFFIX}"
        self._file_reports.setdefault(name, set()).update(reports)
        for pending in reports:
            pending.file_name = name
        while name in self._file_reports:
            with suppress(OSError):
                await self._storage.save_value(name, value)
                break
            await asyncio.sleep(self._delay_seconds)
        if name not in self._file_reports:
            self._delete_file(name)

    async def _inform_peers(self, reports: list[_PendingReport]) -> None:
        batch = _build_batch([x.report for x in reports])
        for node_name in self._peers.node_names:
            if node_name != self._peers.node_name:
                self._tasks.start_task(self._send_batch(node_name, batch))

    async def _send_batch(self, node_name: str, batch: _ReportBatch) -> None:
        with suppress(StoreError):
            await self._peers.call_method(node_name, _RECORD_VIOLATIONS, batch)

    async def _accept_batch(self, batch: _ReportBatch) -> bool:
        async def save_report(report: ViolationReport) -> None:
            with self.retain_report(report, informs_peers=False):
                await self._save_report(report)

        for report in batch.list_reports():
            self._tasks.start_task(save_report(report))
        return True
