"""Types that several routes share."""

from typing import Annotated, Generic, TypeVar

import msgspec

from vantra.fleet.validation import MAX_NAME_LENGTH

MAX_PAGE_SIZE = 1000
MAX_REASON_LENGTH = 1000

Item = TypeVar("Item")
Identifier = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
Owner = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_NAME_LENGTH)]
Reason = Annotated[
    str, msgspec.Meta(max_length=MAX_REASON_LENGTH, description="Free text for the audit log.")
]
PageSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE, description="The most items in a page.")]
Cursor = Annotated[str, msgspec.Meta(max_length=1000, description="`next_cursor` of the previous page.")]
SweepId = Annotated[int, msgspec.Meta(ge=1, le=2**31)]


def normalize_reason(text: str) -> str:
    """Return a valid `Reason` for any `text`, including one with unpaired surrogates."""
    return text[:MAX_REASON_LENGTH].encode(errors="replace").decode()


class Input(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class PageQuery(Input, frozen=True, kw_only=True):
    limit: PageSize = 100
    cursor: Cursor | None = None


class ListPage(msgspec.Struct, Generic[Item], frozen=True):
    """A page of current data; unlike a `ResultPage`, it does not belong to a snapshot."""

    items: list[Item]
    total_count: int | None
    next_cursor: str | None


def parse_page_range(query: PageQuery) -> tuple[int, int]:
    """Return the start and the end index of a page whose cursor is an index."""
    if not (cursor := query.cursor or "0").isdecimal():
        raise ValueError(f"cursor is {cursor!r}: must be the next_cursor of an earlier page")
    return int(cursor), int(cursor) + query.limit


def build_list_page(items: list[Item], total_count: int, end: int) -> ListPage[Item]:
    return ListPage(items, total_count, str(end) if end < total_count else None)


def select_page(items: list[Item], query: PageQuery) -> ListPage[Item]:
    start, end = parse_page_range(query)
    return build_list_page(items[start:end], len(items), end)


class Acknowledgment(msgspec.Struct, frozen=True):
    """The change is saved on a quorum."""

    saved: bool = True


class ForwardedStop(Input, frozen=True):
    id: Identifier
    resources: list[Identifier]
    reason: Reason
    actor: Identifier
