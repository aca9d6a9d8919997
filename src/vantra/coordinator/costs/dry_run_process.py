"""Runs a dry run in a child process, so that its seconds of CPU time delay no session or lease."""

import asyncio
import logging
import pickle
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from vantra.planning.costs.dry_run_jobs import DryRunJob
from vantra.planning.costs.timeline import PlannedCost

logger = logging.getLogger(__name__)

# It is in a higher layer, because it needs the simulated plant.
DRY_RUN_MODULE = "vantra.simulation.map_dry_run"
TIMEOUT_SECONDS = 25.0  # With the wait for earlier jobs. The clients wait for 30 s.
# The child needs seconds to start and about 250 MB, so it is kept only while an operator compares estimates.
IDLE_TIMEOUT_SECONDS = 600.0

RunDryRun = Callable[[DryRunJob], Awaitable[PlannedCost | None]]


class DryRunProcess:
    """The child starts on first use, and runs one job at a time."""

    def __init__(self) -> None:
        self.process: asyncio.subprocess.Process | None = None
        self._lock = asyncio.Lock()
        self._idle_task: asyncio.Task[None] | None = None

    async def run_job(self, job: DryRunJob) -> PlannedCost | None:
        """Return None if the child fails or times out."""
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS), self._lock:
                data = await asyncio.to_thread(pickle.dumps, job)
                try:
                    return await self._send_job(data)
                except BaseException:  # A later job must not read this one's result.
                    await self.close()
                    raise
        except OSError as error:  # Includes `TimeoutError`.
            logger.warning("A dry run has failed, so its estimate is extrapolated: %r", error)
            return None

    async def close(self) -> None:
        process, self.process = self.process, None
        if self._idle_task and self._idle_task is not asyncio.current_task():
            self._idle_task.cancel()
        if process:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _send_job(self, data: bytes) -> PlannedCost:
        if self._idle_task:
            self._idle_task.cancel()
        if self.process is None or self.process.returncode is not None:
            pipe = asyncio.subprocess.PIPE
            self.process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", DRY_RUN_MODULE, stdin=pipe, stdout=pipe
            )
        process = self.process  # `close` may reset the attribute during the job.
        assert process.stdin and process.stdout
        process.stdin.write(data)
        if not (line := await process.stdout.readline()):
            raise ChildProcessError(f"{DRY_RUN_MODULE} has exited with status {await process.wait()}")
        self._idle_task = asyncio.create_task(self._close_when_idle())
        return msgspec.json.decode(line, type=PlannedCost)

    async def _close_when_idle(self) -> None:
        await asyncio.sleep(IDLE_TIMEOUT_SECONDS)
        async with self._lock:
            await self.close()
