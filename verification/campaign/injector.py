"""Times each fault to hit running experiments, and records it."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from typing import Any

from verification.campaign.deployment import Deployment
from verification.client import RecordingClient
from verification.records import INJECTIONS_FILE, Injection, append_row
from verification.scenario import Scenario

POLL_SECONDS = 0.05
WAIT_TIMEOUT_SECONDS = 300

logger = logging.getLogger(__name__)


class CampaignError(Exception):
    """The campaign cannot continue."""


class Injector:
    def __init__(
        self, deployment: Deployment, client: RecordingClient, scenario: Scenario, fault_seconds: float
    ) -> None:
        self.deployment = deployment
        self.client = client
        self.scenario = scenario
        self.fault_seconds = fault_seconds
        self.fault_kind = ""

    @asynccontextmanager
    async def record_fault(
        self,
        inject_fault: Callable[[], object],
        nodes: Sequence[int] = (),
        *,
        loops: Sequence[str] = (),
        removes_quorum: bool = False,
        extra_seconds: float = 0,
        waits_for_pushes: bool = True,
    ) -> AsyncIterator[None]:
        """Call `inject_fault` and wait. The body repairs the fault; leaving it waits for the recovery."""
        if waits_for_pushes:
            await self.wait_for_pushes(loops)
        logger.info("Injecting %s: nodes %s, %d loops", self.fault_kind, list(nodes), len(loops))
        start = time.time()
        await asyncio.to_thread(inject_fault)
        injected = time.time()
        await asyncio.sleep(self.fault_seconds + extra_seconds)
        repairing = time.time()
        yield
        if nodes:
            await self._wait_for_nodes()
            await self.wait_for_agents()
        injection = Injection(
            self.fault_kind, start, injected, repairing, time.time(), [*nodes], [*loops], removes_quorum
        )
        append_row(self.deployment.directory / INJECTIONS_FILE, injection)

    async def send_command(self, node: int, route: str, **arguments: Any) -> None:
        request = await self.client.record_request(node, route, **arguments)
        if not request.is_successful:
            raise CampaignError(f"{request} failed")

    async def wait_for_status(
        self, predicate: Callable[[dict[str, Any]], bool], timeout_seconds: float = WAIT_TIMEOUT_SECONDS
    ) -> None:
        async with asyncio.timeout(timeout_seconds):
            while True:
                request = await self.client.send_request(0, "GET /v1/status")
                if request.is_successful and predicate(request.result):
                    return
                await asyncio.sleep(POLL_SECONDS)

    async def wait_for_agents(self) -> None:
        await self.wait_for_status(lambda status: status["online_loop_count"] == len(self.scenario.loops))

    async def wait_for_pushes(self, loops: Sequence[str] = ()) -> None:
        """Wait until the plant logs a new push, by one of `loops` if any are given."""
        patterns = [f'"loop":"{loop}","mode":"push"' for loop in loops] or ['"mode":"push"']
        with (self.deployment.directory / "load/plant-0.actuations.jsonl").open() as log:
            log.read()

            def has_new_push(status: dict[str, Any]) -> bool:
                if status["sweep"]["finished_at"]:
                    logger.warning("The sweep finished before %s", self.fault_kind)
                    return True
                rows = log.read()
                return any(pattern in rows for pattern in patterns)

            await self.wait_for_status(has_new_push)

    async def _wait_for_nodes(self) -> None:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while await self.client.list_ready_nodes() != self.deployment.nodes:
                await asyncio.sleep(POLL_SECONDS)
