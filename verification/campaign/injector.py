"""Times each fault to hit running experiments, and records it."""

import asyncio
import logging
import os
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any

from verification.campaign.deployment import Deployment
from verification.campaign.tuner_hosts import TunerHosts
from verification.client import RecordingClient
from verification.records import INJECTIONS_FILE, Injection, append_row
from verification.scenario import Scenario

POLL_SECONDS = 0.05
WAIT_TIMEOUT_SECONDS = 300
MAX_SCHEDULED_WAIT_SECONDS = 10
MAX_SCHEDULE_ERROR_SECONDS = 0.25  # Between machines: their clock offset, and the duration of an injection.

logger = logging.getLogger(__name__)


class CampaignError(Exception):
    """The campaign cannot continue."""


class Injector:
    """Injects faults on a machine that has only a node, and leaves requests to the recorder's machine."""

    is_scheduled = True  # Every machine acts at agreed times, so none may wait for the cluster's state.

    def __init__(self, deployment: Deployment, scenario: Scenario, fault_seconds: float) -> None:
        self.deployment = deployment
        self.scenario = scenario
        self.fault_seconds = fault_seconds
        self.fault_kind = ""

    @asynccontextmanager
    async def record_fault(
        self,
        inject_fault: Callable[[], object],
        nodes: Sequence[int] = (),
        *,
        extra_seconds: float = 0,
        waits_for_pushes: bool = True,
        **fields: Any,
    ) -> AsyncIterator[None]:
        """Call `inject_fault` and wait. The body repairs the fault. `fields` are those of `Injection`."""
        kind, loops = self.fault_kind, fields.get("loops") or fields.get("overwritten_loops", ())
        if waits_for_pushes:
            await self.wait_for_pushes(loops)
        logger.info("Injecting %s: nodes %s, %d loops", kind, list(nodes), len(loops))
        start = time.time()
        await asyncio.to_thread(inject_fault)
        injected = time.time()
        await asyncio.sleep(self.fault_seconds + extra_seconds - self.is_scheduled * (injected - start))
        repairing = time.time()
        yield
        injection = Injection(kind, start, injected, repairing, time.time(), [*nodes], **fields)
        await self._complete_injection(injection)
        append_row(self.deployment.directory / INJECTIONS_FILE, injection)

    async def send_command(self, node: int, route: str, **arguments: Any) -> Any:
        """Send an operator's request and return its result, if this is the recorder's machine."""

    async def wait_for_pushes(self, loops: Sequence[str] = ()) -> None:
        """Wait until the plant logs a new push, by one of `loops` if any are given, if the timing allows."""

    async def confirm_restore(self) -> None:
        """Act as the operator after a restore, if this is the recorder's machine."""

    async def _complete_injection(self, injection: Injection) -> None:
        """Correct the times of a repaired fault before it is saved."""


class RecordingInjector(Injector):
    """Injects faults on the machine that runs the load and the recorder."""

    def __init__(
        self, deployment: Deployment, scenario: Scenario, fault_seconds: float, client: RecordingClient
    ) -> None:
        super().__init__(deployment, scenario, fault_seconds)
        self.client = client
        self.is_scheduled = deployment.local_nodes != deployment.nodes
        self.tuner_hosts = TunerHosts(deployment)

    async def send_command(self, node: int, route: str, **arguments: Any) -> Any:
        request = await self.client.record_request(node, route, **arguments)
        if not request.is_successful:
            raise CampaignError(f"{request} failed")
        return request.result

    async def wait_for_status(
        self, predicate: Callable[[dict[str, Any]], bool], timeout_seconds: float = WAIT_TIMEOUT_SECONDS
    ) -> Any:
        return await self.wait_for_result(0, "GET /v1/status", predicate, timeout_seconds)

    async def wait_for_result(
        self,
        node: int,
        route: str,
        predicate: Callable[[dict[str, Any]], bool],
        timeout_seconds: float = WAIT_TIMEOUT_SECONDS,
        **arguments: Any,
    ) -> Any:
        """Repeat a read, also if a busy node refuses it, until its result satisfies `predicate`."""
        async with asyncio.timeout(timeout_seconds):
            while True:
                request = await self.client.send_request(node, route, **arguments)
                if request.is_successful and predicate(request.result):
                    return request.result
                await asyncio.sleep(POLL_SECONDS)

    async def wait_for_agents(self) -> None:
        await self.wait_for_status(lambda status: status["online_loop_count"] == len(self.scenario.loops))

    async def wait_for_pushes(self, loops: Sequence[str] = ()) -> None:
        if not self.is_scheduled:
            await asyncio.wait_for(self._follow_actuations(loops), WAIT_TIMEOUT_SECONDS)
        elif loops:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._follow_actuations(loops), MAX_SCHEDULED_WAIT_SECONDS)

    async def confirm_restore(self) -> None:
        """The campaign applies one fleet version, and no fault of a tuner overlaps a restore."""
        arguments = {"fleet_version": 1, "reason": "each loop has one process", "include_restarted": True}
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                await self.wait_for_agents()
                request = await self.client.record_request(
                    0, "POST /v1/quarantines/confirm-restore", **arguments
                )
                if request.is_successful and not any(row["restore_proof"] for row in request.result):
                    return
                await asyncio.sleep(POLL_SECONDS)

    async def _follow_actuations(self, loops: Sequence[str]) -> None:
        patterns = [f'"loop":"{loop}","mode":"push"' for loop in loops] or ['"mode":"push"']
        with (self.deployment.directory / "load/plant-0.actuations.jsonl").open() as log:
            log.seek(0, os.SEEK_END)
            rows = ""
            while not any(pattern in rows for pattern in patterns):
                await asyncio.sleep(POLL_SECONDS)
                rows = log.read()

    async def _complete_injection(self, injection: Injection) -> None:
        if not injection.nodes:
            return
        await self.wait_for_nodes()
        await self.wait_for_agents()
        injection.end = time.time()
        if self.is_scheduled:
            injection.start -= MAX_SCHEDULE_ERROR_SECONDS
            injection.injected += MAX_SCHEDULE_ERROR_SECONDS
            injection.repairing -= MAX_SCHEDULE_ERROR_SECONDS

    async def wait_for_nodes(self) -> None:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while await self.client.list_ready_nodes() != self.deployment.nodes:
                await asyncio.sleep(POLL_SECONDS)
