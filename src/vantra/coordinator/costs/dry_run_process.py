"""Runs a dry run in a child process, so that its seconds of CPU time delay no session or lease."""

import asyncio
import logging
import pickle
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress

from vantra.planning.costs.dry_run_jobs import DryRunJob
from vantra.planning.costs.timeline import PlannedCost

logger = logging.getLogger(__name__)

# It is in a higher layer, because it needs the simulated plant.
DRY_RUN_MODULE = "vantra.simulation.map_dry_run"
TIMEOUT_SECONDS = 25.0  # With the wait for earlier jobs. The clients wait for 30 s.

RunDryRun = Callable[[DryRunJob], Awaitable[PlannedCost | None]]


class DryRunProcesses:
    """One runs at a time."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    async def run_job(self, job: DryRunJob) -> PlannedCost | None:
        """Return None if the child fails or times out."""
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS), self._lock:
                return await _run_child(await asyncio.to_thread(pickle.dumps, job))
        except OSError as error:  # Includes `TimeoutError`.
            logger.warning("A dry run has failed, so its estimate is extrapolated: %r", error)
            return None


async def _run_child(data: bytes) -> PlannedCost:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", DRY_RUN_MODULE, stdin=pipe, stdout=pipe
    )
    try:
        output, _ = await process.communicate(data)
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()
    if process.returncode:
        raise ChildProcessError(f"{DRY_RUN_MODULE} has exited with status {process.returncode}")
    cost: PlannedCost = pickle.loads(output)
    return cost
