"""A mirror of many megabytes, which every worker loads and follows."""

import asyncio
from collections.abc import Iterator
from contextlib import aclosing

from vantra.store.mirror import Mirror, Update, Value, follow_prefix

# etcd answers a page of several megabytes too late if a hundred workers start at once.
LARGE_VALUE_PAGE_SIZE = 128
CHANGES_PER_SLICE = 32
# Event-loop time. It is long, so that a backlog still gets most of the process: alarms travel in presence.
MAX_WORK_SECONDS = 0.05


def _split_update(update: Update, previous_revision: int) -> Iterator[Update]:
    """A watch's slices end with whole transactions. Only the last slice of a first load has its revision."""
    changes, start = update.changes, 0
    if not (update.is_snapshot and previous_revision):  # A reload is consistent only as a whole.
        for end in range(1, len(changes)):
            revision = changes[end - 1].revision
            if end - start >= CHANGES_PER_SLICE and (update.is_snapshot or revision < changes[end].revision):
                yield Update(changes[start:end], previous_revision if update.is_snapshot else revision)
                start = end
    yield Update(changes[start:], update.revision)


class LargeMirror(Mirror[Value]):
    """It lets the event loop run after each `MAX_WORK_SECONDS`. Reading a buffered watch does not."""

    async def run(self) -> None:
        get_time, work_seconds = asyncio.get_running_loop().time, 0.0
        async with aclosing(
            follow_prefix(self._store, self._prefix, page_size=LARGE_VALUE_PAGE_SIZE)
        ) as updates:
            async for update in updates:
                for part in _split_update(update, self.revision):
                    started_at = get_time()
                    self._apply_update(part)
                    work_seconds += get_time() - started_at
                    if work_seconds >= MAX_WORK_SECONDS:
                        work_seconds = 0.0
                        await asyncio.sleep(0)
