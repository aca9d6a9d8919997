"""The steps of the leader's driver and of an owner: what repeats them, and the change that ends them."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from contextlib import aclosing
from typing import Any

from vantra.coordinator.sweeps.context import ClusterState
from vantra.store.interface import Compare, StoreError
from vantra.store.mirror import RETRY_SECONDS, follow_prefix

logger = logging.getLogger(__name__)

FAILURE_RETRY_SECONDS = 5.0  # Event-loop time.


async def repeat_steps(run_step: Callable[[], Coroutine[Any, Any, None]]) -> None:
    task = asyncio.current_task()
    # A task group that is cancelled while a child fails raises only the child's error.
    while task and not task.cancelling():
        try:
            await asyncio.create_task(run_step())
        except* StoreError as errors:
            logger.debug("Repeating %s after %r", run_step.__qualname__, errors)
            if not task.cancelling():
                await asyncio.sleep(RETRY_SECONDS)
        except* Exception:
            # A crash would repeat on every next leader, and take emergency stops and reads down with it.
            logger.exception("A step of the sweep driver failed unexpectedly")
            if not task.cancelling():
                await asyncio.sleep(FAILURE_RETRY_SECONDS)


async def wait_for_change(cluster: ClusterState, guard: Compare) -> None:
    async with aclosing(follow_prefix(cluster.store, guard.key)) as updates:
        async for update in updates:
            if any(change.revision > guard.revision for change in update.changes):
                return
