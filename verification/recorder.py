"""The readers and the writer of a history.

Requests start at a fixed rate, each on the next node, so an unresponsive node delays no other request.
"""

import asyncio
import dataclasses
import hashlib
import itertools
import random
import resource
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from verification import records
from verification.client import RecordingClient
from verification.records import Pair, Recording, Request, Scan, Verdict
from verification.scenario import Scenario

PAGE_SIZE = 1000
RECENT_PAIR_COUNT = 200
RECENT_CURSOR_COUNT = 200
CURSOR_READS_PER_SECOND = 1
WRITES_PER_SECOND = 6
SAFETY_READS_PER_SECOND = 6
FINAL_STATE_TIMEOUT_SECONDS = 120


@dataclasses.dataclass(frozen=True)
class Workload:
    reads_per_second: float = 200
    scan_interval_seconds: float = 1


class Recorder:
    def __init__(self, client: RecordingClient, scenario: Scenario, workload: Workload) -> None:
        self._client = client
        self._workload = workload
        self._nodes = range(len(client.endpoints))
        self._pairs = list(scenario.candidate_pairs)
        self._versions: dict[Pair, int] = {}
        self._write_ids = itertools.count()
        self._rng = random.Random(0)
        # A stale node or a lost write shows first in the pairs that changed last.
        self._recent_pairs = deque(self._pairs[:1], RECENT_PAIR_COUNT)
        self._recent_cursors = deque[tuple[str, int]](maxlen=RECENT_CURSOR_COUNT)  # With their revisions.

    async def record_until(self, finished: Awaitable[object]) -> None:
        """Run the workload until `finished` completes, then save the cluster's final state."""
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._repeat_operation(self._read_map, self._workload.reads_per_second)),
                group.create_task(self._repeat_operation(self._write_marker, WRITES_PER_SECOND)),
                group.create_task(self._repeat_operation(self._read_safety_state, SAFETY_READS_PER_SECOND)),
                group.create_task(self._scan_verdicts()),
                group.create_task(self._repeat_operation(self._reread_page, CURSOR_READS_PER_SECOND)),
            ]
            await finished
            for task in tasks:
                task.cancel()
        await self._save_final_state()

    async def _repeat_operation(self, operation: Callable[[int], Awaitable[None]], rate: float) -> None:
        async def run_operation(node: int) -> None:
            await operation(node)

        async with asyncio.TaskGroup() as group:
            for node in itertools.cycle(self._nodes):
                group.create_task(run_operation(node))
                await asyncio.sleep(1 / rate)

    async def _read_map(self, node: int) -> None:
        """Read a pair. If its verdict is new, read it from every other node at once."""
        sender, receiver = self._rng.choice(self._recent_pairs if self._rng.random() < 0.5 else self._pairs)
        if self._rng.random() < 0.2:
            route, arguments = "GET /v1/loop/couplings", {"id": receiver}
        else:
            route, arguments = "GET /v1/pair", {"sender": sender, "receiver": receiver}
        request = await self._client.record_request(node, route, **arguments)
        if self._register_verdicts(request.verdicts):
            await asyncio.gather(
                *(self._client.record_request(x, route, **arguments) for x in self._nodes if x != node)
            )

    def _register_verdicts(self, verdicts: list[Verdict]) -> bool:
        new_versions = {x.pair: x.version for x in verdicts if x.version != self._versions.get(x.pair)}
        self._versions |= new_versions
        self._recent_pairs.extend(new_versions)
        return bool(new_versions)

    async def _write_marker(self, node: int) -> None:
        """Revoke an unused subject: a write with a unique value, which the audit log must keep."""
        subject = f"history-{self._client.clock.unix_origin:.0f}-{next(self._write_ids)}"
        await self._client.record_request(
            node, "POST /v1/credentials/revoke", role="reader", subject=subject, force=True
        )

    async def _read_safety_state(self, node: int) -> None:
        routes = ("GET /v1/stops", "GET /v1/quarantines")
        await asyncio.gather(*(self._client.record_request(node, route) for route in routes))

    async def _scan_verdicts(self) -> NoReturn:
        previous: dict[Pair, Verdict] = {}
        while True:
            await asyncio.sleep(self._workload.scan_interval_seconds)
            if not (pages := await self._fetch_pages("GET /v1/verdicts", Verdict)):
                continue
            rows: list[Verdict] = [row for page in pages for row in page.result["items"]]
            current = {row.pair: row for row in rows}
            scan = Scan(
                pages[0].start,
                pages[0].end,
                [page.result["revision"] for page in pages],
                changed=[row for pair, row in current.items() if row != previous.get(pair)],
                removed=list(previous.keys() - current.keys()),
                duplicate_count=len(rows) - len(current),
            )
            records.append_row(self._client.directory / records.SCANS_FILE, scan)
            self._register_verdicts(scan.changed)
            previous = current
            if len(pages) > 1:
                page, revision = self._rng.choice(pages[1:]), scan.page_revisions[0]
                self._recent_cursors.append((page.arguments["cursor"], revision))
                self._record_page(page, revision)

    async def _reread_page(self, node: int) -> None:
        """Repeat a page of an earlier scan, whose revision the store may have compacted since."""
        if self._recent_cursors:
            cursor, revision = self._rng.choice(self._recent_cursors)
            page = await self._client.send_request(node, "GET /v1/verdicts", limit=PAGE_SIZE, cursor=cursor)
            self._record_page(page, revision)

    def _record_page(self, page: Request, scan_revision: int) -> None:
        """Log `page` with a digest of its revision and verdicts as the result."""
        if page.is_successful:
            content = page.result["revision"], msgspec.convert(page.result["items"], list[Verdict])
            page.revision, page.result = (
                scan_revision,
                hashlib.sha256(msgspec.json.encode(content)).hexdigest(),
            )
        records.append_row(self._client.directory / records.REQUESTS_FILE, page)

    async def _fetch_pages(self, route: str, item_type: type) -> list[Request]:
        """Return all pages, each from the next ready node, or none if a request fails."""
        pages: list[Request] = []
        arguments: dict[str, object] = {"limit": PAGE_SIZE}
        nodes = await self._client.list_ready_nodes()
        self._rng.shuffle(nodes)
        for node in itertools.cycle(nodes):
            page = await self._client.send_request(node, route, **arguments)
            if not page.is_successful:
                records.append_row(self._client.directory / records.REQUESTS_FILE, page)
                return []
            page.result["items"] = [msgspec.convert(item, item_type) for item in page.result["items"]]
            pages.append(page)
            if page.result["next_cursor"] is None:
                break
            arguments["cursor"] = page.result["next_cursor"]
        return pages

    async def _save_final_state(self) -> None:
        client, clock = self._client, self._client.clock
        async with asyncio.timeout(FINAL_STATE_TIMEOUT_SECONDS):
            while not (audit_pages := await self._fetch_pages("GET /v1/audit", dict)):
                await asyncio.sleep(1)
        node = audit_pages[-1].node
        status = await client.send_request(node, "GET /v1/status")
        export_start = clock.get_time()
        await client.download_export(node, client.directory / records.VERDICTS_FILE)
        recording = Recording(
            clock.speed,
            clock.unix_origin,
            len(self._nodes),
            export_start,
            clock.get_time(),
            status.result["sweep"] if status.is_successful else None,
            [item["target"] for page in audit_pages for item in page.result["items"]],
            client.endpoints,
        )
        (client.directory / records.RECORDING_FILE).write_bytes(msgspec.json.encode(recording))
