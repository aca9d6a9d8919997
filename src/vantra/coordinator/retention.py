"""Bounds the keys that operators' actions and removed loops leave behind.

The limits are counts and not ages, so that a wrong clock cannot erase the audit log.
"""

import asyncio
from collections.abc import Container
from contextlib import suppress
from urllib.parse import quote

import msgspec

from vantra.coordinator.audit import AUDIT_PREFIX
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.membership.loop_faults import FAULT_PREFIX, UNREGISTERED_PREFIX
from vantra.coordinator.safety.incarnations import INCARNATION_PREFIX
from vantra.coordinator.safety.stop_records import CLEARED_PREFIX, CONFIRMED_PREFIX, COPY_PREFIX
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Delete, Store, StoreError
from vantra.store.investigations import FINDINGS_PREFIX
from vantra.store.mirror import iterate_pages

# The names for which the API has issued credentials. The value is the owner of the last one, if any.
SUBJECT_PREFIX = "subjects/"
INTERVAL_SECONDS = 3600.0  # Event-loop time.


class RetentionLimits(msgspec.Struct, frozen=True):
    audit_record_count: int = 100_000
    cleared_stop_count: int = 10_000
    subject_count: int = 1_000_000
    unregistered_loop_count: int = 1000


def format_subject_key(role: str, subject: str) -> str:
    return f"{SUBJECT_PREFIX}{role}/{quote(subject, safe='')}"


async def prune_periodically(store: Store, fleets: FleetRegistry) -> None:
    while True:
        await asyncio.sleep(INTERVAL_SECONDS)
        with suppress(StoreError):
            await prune_records(store, RetentionLimits())
            await prune_loop_records(store, (await fleets.load_current()).topology.loops)


async def prune_records(store: Store, limits: RetentionLimits) -> None:
    tombstones = await _list_newest_first(store, CLEARED_PREFIX)
    cleared_ids = {key.removeprefix(CLEARED_PREFIX) for key in tombstones}
    keys = [
        # A confirmation may be written after its stop was cleared.
        *(
            key
            for key in await _list_newest_first(store, CONFIRMED_PREFIX)
            if key.split("/")[1] in cleared_ids
        ),
        *tombstones[limits.cleared_stop_count :],
        *(await _list_newest_first(store, COPY_PREFIX))[limits.cleared_stop_count :],
        *(await _list_newest_first(store, SUBJECT_PREFIX))[limits.subject_count :],
        # Unlike revisions, the order of audit keys survives a restore.
        *sorted(await _list_newest_first(store, AUDIT_PREFIX))[limits.audit_record_count :],
        *(await _list_newest_first(store, UNREGISTERED_PREFIX))[limits.unregistered_loop_count :],
    ]
    await _delete_keys(store, keys)


async def prune_loop_records(store: Store, loop_ids: Container[str]) -> None:
    for prefix in (FAULT_PREFIX, INCARNATION_PREFIX, FINDINGS_PREFIX):
        async for page in iterate_pages(store, prefix):
            await _delete_keys(
                store, [x.key for x in page.entries if x.key.removeprefix(prefix) not in loop_ids]
            )


async def _delete_keys(store: Store, keys: list[str]) -> None:
    for start in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
        await store.commit([], [Delete(key) for key in keys[start : start + MAX_TRANSACTION_OPERATIONS]])


async def _list_newest_first(store: Store, prefix: str) -> list[str]:
    versions = [(x.revision, x.key) async for page in iterate_pages(store, prefix) for x in page.entries]
    return [key for _, key in sorted(versions, reverse=True)]
