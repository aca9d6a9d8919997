"""Opaque cursors: the revision of a snapshot, and the position of the last item that was returned."""

import base64
from bisect import bisect_right
from collections.abc import Callable
from typing import Annotated, TypeVar

import msgspec

from vantra.documents.errors import format_value
from vantra.protocol.views import MAX_PAGE_SIZE, ResultPage

Item = TypeVar("Item")
Position = tuple[float, str, str]


class Cursor(msgspec.Struct, frozen=True, array_like=True):
    revision: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 0
    after: Position | None = None


def parse_cursor(text: str | None, limit: int) -> Cursor:
    """Validate the paging parameters of a request."""
    check_limit(limit)
    try:
        return msgspec.msgpack.decode(base64.urlsafe_b64decode(text), type=Cursor) if text else Cursor()
    except (ValueError, msgspec.DecodeError):
        raise ValueError(f"cursor is {format_value(text)}: must be the next_cursor of a page") from None


def encode_cursor(revision: int, after: Position) -> str:
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(Cursor(revision, after))).decode()


def check_limit(limit: int) -> None:
    if not 1 <= limit <= MAX_PAGE_SIZE:
        raise ValueError(f"limit is {limit}: must be from 1 to {MAX_PAGE_SIZE}")


def build_page(
    items: list[Item],
    limit: int,
    total_count: int | None,
    revision: int,
    get_position: Callable[[Item], Position],
) -> ResultPage[Item]:
    """`items` has more than `limit` entries if another page follows."""
    next_cursor = encode_cursor(revision, get_position(items[limit - 1])) if len(items) > limit else None
    return ResultPage(items[:limit], total_count, revision, next_cursor)


def slice_page(
    items: list[Item], start: Cursor, limit: int, revision: int, get_position: Callable[[Item], Position]
) -> ResultPage[Item]:
    """Return the page after `start` of all `items`, which are sorted by position."""
    index = bisect_right(items, start.after, key=get_position) if start.after else 0
    return build_page(items[index : index + limit + 1], limit, len(items), revision, get_position)
