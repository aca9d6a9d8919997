"""The screening of receivers that follows a full sweep."""

import math

import msgspec

from vantra.protocol.sweeps import DailyInterval, Sweep
from vantra.store.codec import Codec
from vantra.store.interface import Compare, Put, Store
from vantra.store.mirror import decode_optional

_STATE_KEY = "screening/state"
_DUE_KEY = "screening/due"
# Written before and after each withdrawal of clearances, which changes the live map outside of a sweep.
WITHDRAWAL_KEY = "screening/withdrawal"


class ScreeningState(msgspec.Struct, frozen=True):
    """Only the leader writes it."""

    sweep_id: int = 0
    queue: tuple[str, ...] = ()  # The receivers to screen, the most important first.
    urgent_ids: frozenset[str] = frozenset()  # Those among them that are out of turn.
    running_ids: tuple[int, ...] = ()  # Of the investigations whose results have yet to be applied.
    remaining_seconds: float = 0.0  # Of the budget for held time.
    # Of the second budget, for the investigations that test a suspect. Infinite in older records.
    remaining_test_seconds: float = math.inf
    held_seconds: float = 0.0  # Of all finished investigations since the last sweep.
    screened_count: int = 0
    is_long: bool = False  # As in `Baseline`, like the next.
    measurement_hours: tuple[DailyInterval, ...] = ()
    next_receiver: str = ""  # The next sweep screens in the order of the ids, from this one on.


_STATE_CODEC = Codec(ScreeningState)
_DUE_CODEC = Codec(Sweep)


def build_due_put(sweep: Sweep) -> Put:
    return Put(_DUE_KEY, _DUE_CODEC.encode(sweep))


def build_state_put(state: ScreeningState) -> Put:
    return Put(_STATE_KEY, _STATE_CODEC.encode(state))


async def load_due_sweep(store: Store) -> tuple[Sweep | None, Compare]:
    """Return the completed sweep whose screening has yet to be planned."""
    entry = await store.get(_DUE_KEY)
    return decode_optional(entry, _DUE_CODEC.decode), Compare(_DUE_KEY, entry.revision if entry else 0)


async def load_screening(store: Store) -> tuple[ScreeningState, Compare]:
    entry = await store.get(_STATE_KEY)
    state = decode_optional(entry, _STATE_CODEC.decode) or ScreeningState()
    return state, Compare(_STATE_KEY, entry.revision if entry else 0)


async def load_withdrawal_revision(store: Store) -> int:
    """Return 0 if no clearance was ever withdrawn."""
    entry = await store.get(WITHDRAWAL_KEY)
    return entry.revision if entry else 0


async def has_pending_screens(store: Store) -> bool:
    (due, _), (state, _) = await load_due_sweep(store), await load_screening(store)
    return bool(due or state.queue or state.running_ids)
