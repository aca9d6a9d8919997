"""Saved rounds, and the ledger of what finished rounds used."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import nullcontext
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from vantra.planning.sweeps.ledger import RoundUsage
from vantra.protocol.rounds import Experiment, HeldTime, Hold, RoundPlan
from vantra.store.chunks import list_chunked_deletes, load_chunked, resolve_chunked, save_chunked
from vantra.store.codec import Codec, Record, SkipCorruptRecord
from vantra.store.interface import Compare, Delete, Entry, Put, Store
from vantra.store.mirror import decode_optional, iterate_pages, load_prefix

ROUND_PREFIX = "round/"
ROUND_COUNTER_KEY = f"{ROUND_PREFIX}counter"
MAX_LOGGED_COUNT = 1024

_LOG_KEY = "saved-rounds"
LEDGER_PREFIX = "ledger/"
LEDGER_PAGE_SIZE = 32
_ITEMS_PER_YIELD = 256


class RoundHeader(msgspec.Struct, frozen=True):
    """Exists from the save of a round's plan until the round is finished."""

    fleet_version: int
    cancelled_at: float | None = None
    is_futile: bool = False  # It was cancelled because too many loops had left their holds.
    # By experiment id, when a fleet change or a preemption cancelled it. The rest of the round goes on.
    cancelled_experiments: dict[str, float] = {}
    held_quota: int | None = None  # How many loops it may hold at once. None for all that the fleet allows.
    preempted_loops: dict[str, float] = {}  # By loop id, when work with priority took it out of the round.


class RoundCounter(NamedTuple):
    last_id: int  # The highest that was allocated.
    guard: Compare  # True until an id is allocated or a round is saved.
    saved_ids: tuple[int, ...]  # The last rounds in the order of their saves, which is not that of their ids.

    @property
    def last_saved_id(self) -> int:
        return self.saved_ids[-1] if self.saved_ids else 0

    def list_later_ids(self, last_saved_id: int) -> tuple[int, ...] | None:
        """Return the rounds that were saved after `last_saved_id`, or None if they are no longer known."""
        if last_saved_id in self.saved_ids:
            return self.saved_ids[self.saved_ids.index(last_saved_id) + 1 :]
        return None if last_saved_id or len(self.saved_ids) >= MAX_LOGGED_COUNT else self.saved_ids

    def add_round(self, round_id: int) -> "RoundCounter":
        saved_ids = (*self.saved_ids, round_id)[-MAX_LOGGED_COUNT:]
        return RoundCounter(max(self.last_id, round_id), self.guard, saved_ids)


class _RoundLog(msgspec.Struct, frozen=True):
    saved_ids: tuple[int, ...] = ()


_NEW_COUNTER = RoundCounter(0, Compare(ROUND_COUNTER_KEY, 0), ())
_LOG_CODEC = Codec(_RoundLog)
HEADER_CODEC = Codec(RoundHeader)
PLAN_CODEC = Codec(RoundPlan)
_USAGE_CODEC = Codec(RoundUsage)
_COUNTER_CODEC = Codec(int)


class _SplitPlan(msgspec.Struct):
    """A `RoundPlan` whose holds and experiments are still encoded."""

    id: int
    sweep_id: int
    start: float
    end: float
    holds: list[msgspec.Raw]
    experiments: list[msgspec.Raw]
    planned_seconds: HeldTime = {}
    false_alarm_charge: float = 0.0


async def decode_plan(data: bytes) -> RoundPlan:
    """Decode like `PLAN_CODEC`, but yield to the event loop after every `_ITEMS_PER_YIELD` items."""
    plan = Codec(_SplitPlan).decode(data)
    holds = await _decode_items(plan.holds, Hold)
    experiments = await _decode_items(plan.experiments, Experiment)
    return RoundPlan(
        plan.id,
        plan.sweep_id,
        plan.start,
        plan.end,
        holds,
        experiments,
        plan.planned_seconds,
        plan.false_alarm_charge,
    )


async def _decode_items(encoded_items: list[msgspec.Raw], item_type: type[Record]) -> tuple[Record, ...]:
    decoder, items = msgspec.msgpack.Decoder(item_type), list[Record]()
    for start in range(0, len(encoded_items), _ITEMS_PER_YIELD):
        if start:
            await asyncio.sleep(0)
        items += map(decoder.decode, encoded_items[start : start + _ITEMS_PER_YIELD])
    return tuple(items)


def get_header_key(round_id: int) -> str:
    return f"{ROUND_PREFIX}{round_id:012d}"


def get_plan_key(round_id: int) -> str:
    return f"round-plan/{round_id:012d}"


def _get_usage_key(round_id: int) -> str:
    return f"{LEDGER_PREFIX}{round_id:012d}"


class RoundRepository:
    """Each write returns its revision, or None if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_counter(self) -> RoundCounter:
        entry, log = await self._store.get_many([ROUND_COUNTER_KEY, _LOG_KEY])
        if entry is None:
            return _NEW_COUNTER
        saved_ids = (decode_optional(log, _LOG_CODEC.decode) or _RoundLog()).saved_ids
        return RoundCounter(_COUNTER_CODEC.decode(entry.value), Compare(entry.key, entry.revision), saved_ids)

    async def increase_counter(
        self, counter: RoundCounter, increment: int, compares: Sequence[Compare]
    ) -> RoundCounter | None:
        """Even an `increment` of 0 makes every delayed `save_round` fail."""
        last_id = counter.last_id + increment
        put = Put(ROUND_COUNTER_KEY, _COUNTER_CODEC.encode(last_id))
        revision = await self._store.commit([*compares, counter.guard], [put])
        return RoundCounter(last_id, Compare(put.key, revision), counter.saved_ids) if revision else None

    async def save_round(
        self,
        plan: RoundPlan,
        fleet_version: int,
        compares: Sequence[Compare] = (),
        counter: RoundCounter = _NEW_COUNTER,
        cancelled_experiments: Mapping[str, float] | None = None,
        held_quota: int | None = None,
    ) -> int | None:
        """Publish `plan`, and add it to `counter`. The caller must compare the guard of that."""
        counter = counter.add_round(plan.id)
        header = RoundHeader(
            fleet_version, cancelled_experiments=dict(cancelled_experiments or {}), held_quota=held_quota
        )
        operations = [
            Put(get_header_key(plan.id), HEADER_CODEC.encode(header)),
            Put(ROUND_COUNTER_KEY, _COUNTER_CODEC.encode(counter.last_id)),
            Put(_LOG_KEY, _LOG_CODEC.encode(_RoundLog(counter.saved_ids))),
        ]
        return await save_chunked(
            self._store, get_plan_key(plan.id), PLAN_CODEC.encode(plan), compares, operations
        )

    async def load_plan(self, round_id: int) -> Entry | None:
        """Return the encoded `RoundPlan`, or None if the round is finished."""
        return await load_chunked(self._store, get_plan_key(round_id))

    async def cancel_round(
        self, round_id: int, now: float, compares: Sequence[Compare] = (), is_futile: bool = False
    ) -> int | None:
        """Also returns None if the round is already cancelled or finished."""
        return await self._update_header(
            round_id, lambda header: replace(header, cancelled_at=now, is_futile=is_futile), compares
        )

    async def cancel_experiments(
        self,
        round_id: int,
        experiment_ids: Collection[str],
        now: float,
        compares: Sequence[Compare] = (),
        preempted_ids: Collection[str] = (),
    ) -> int | None:
        """Also returns None if the round is already cancelled or finished."""

        def add_cancellations(header: RoundHeader) -> RoundHeader:
            return replace(
                header,
                cancelled_experiments=dict.fromkeys(experiment_ids, now) | header.cancelled_experiments,
                preempted_loops=dict.fromkeys(preempted_ids, now) | header.preempted_loops,
            )

        return await self._update_header(round_id, add_cancellations, compares)

    async def _update_header(
        self, round_id: int, transform: Callable[[RoundHeader], RoundHeader], compares: Sequence[Compare]
    ) -> int | None:
        """Every grant compares the header's revision, so none commits on the earlier header."""
        entry = await self._store.get(get_header_key(round_id))
        if entry is None or (header := HEADER_CODEC.decode(entry.value)).cancelled_at is not None:
            return None
        put = Put(entry.key, HEADER_CODEC.encode(transform(header)))
        return await self._store.commit([*compares, Compare(entry.key, entry.revision)], [put])

    async def finish_round(self, usage: RoundUsage, compares: Sequence[Compare] = ()) -> int | None:
        """Atomically replace a round with its entry in the ledger."""
        round_id = usage.round_id
        deletes = [Delete(get_header_key(round_id)), *list_chunked_deletes(get_plan_key(round_id))]
        return await save_chunked(
            self._store, _get_usage_key(round_id), _USAGE_CODEC.encode(usage), compares, deletes
        )

    async def load_usage(self, round_id: int) -> RoundUsage | None:
        entry = await load_chunked(self._store, _get_usage_key(round_id))
        return _USAGE_CODEC.decode(entry.value) if entry else None

    async def iterate_usage(
        self, build_fallback: Callable[[int], Awaitable[RoundUsage]] | None = None
    ) -> AsyncIterator[RoundUsage]:
        """Yield the ledger in the order of round ids, with `build_fallback(round_id)` for a corrupt entry."""
        async for page in iterate_pages(self._store, LEDGER_PREFIX, page_size=LEDGER_PAGE_SIZE):
            for entry in page.entries:
                usage = None
                with SkipCorruptRecord(entry.key) if build_fallback else nullcontext():
                    usage = _USAGE_CODEC.decode(
                        await resolve_chunked(self._store, entry.key, entry.value, page.revision)
                    )
                if usage:
                    yield usage
                elif build_fallback:
                    yield await build_fallback(int(entry.key.removeprefix(LEDGER_PREFIX)))

    async def verify_rounds(self) -> set[int]:
        """Decode the counter and the unfinished rounds, and return the fleet versions that these need."""
        versions = set()
        for entry in (await load_prefix(self._store, ROUND_PREFIX)).entries:
            if entry.key == ROUND_COUNTER_KEY:
                _COUNTER_CODEC.decode(entry.value)
                continue
            versions.add(HEADER_CODEC.decode(entry.value).fleet_version)
            if plan := await self.load_plan(int(entry.key.removeprefix(ROUND_PREFIX))):
                PLAN_CODEC.decode(plan.value)
        return versions

    async def delete_usage(self, round_id: int, fence: Compare) -> int | None:
        return await self._store.commit([fence], list_chunked_deletes(_get_usage_key(round_id)))
