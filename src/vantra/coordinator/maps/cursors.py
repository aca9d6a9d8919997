"""Opaque cursors: what identifies a snapshot, and the position of the last item that was returned."""

import base64
from bisect import bisect_right
from collections.abc import Callable
from typing import Annotated, TypeVar

import msgspec

from vantra.documents.errors import format_value
from vantra.protocol.views import MAX_PAGE_SIZE, ResultPage
from vantra.store.groups import Revisions
from vantra.store.interface import CompactedError

Item = TypeVar("Item")
Position = tuple[float, str, str]


_Revision = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class Cursor(msgspec.Struct, frozen=True, array_like=True):
    revision: _Revision = 0  # Of the control store.
    after: Position | None = None
    epoch_id: int = 0  # Revisions repeat after a restore, which starts a new epoch.
    since: int | None = None  # The sweep that a list of changes compares with.
    group_revisions: tuple[_Revision, ...] = ()

    @property
    def revisions(self) -> Revisions:
        """Empty for a first page."""
        return (self.revision, *self.group_revisions) if self.revision else ()


def parse_cursor(text: str | None, limit: int, epoch_id: int) -> Cursor:
    """Validate the paging parameters of a request to the store whose epoch is `epoch_id`."""
    check_limit(limit)
    if not text:
        return Cursor(epoch_id=epoch_id)
    try:
        cursor = msgspec.msgpack.decode(base64.urlsafe_b64decode(text), type=Cursor)
    except (ValueError, msgspec.DecodeError):
        raise ValueError(f"cursor is {format_value(text)}: must be the next_cursor of a page") from None
    if cursor.epoch_id != epoch_id:
        raise CompactedError(f"the cursor is of epoch {cursor.epoch_id}, and the store of epoch {epoch_id}")
    return cursor


def encode_cursor(start: Cursor, revisions: Revisions, after: Position) -> str:
    """Return the cursor that follows the page that began at `start`."""
    cursor = msgspec.structs.replace(start, revision=revisions[0], group_revisions=revisions[1:], after=after)
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(cursor)).decode()


def check_limit(limit: int) -> None:
    if not 1 <= limit <= MAX_PAGE_SIZE:
        raise ValueError(f"limit is {limit}: must be from 1 to {MAX_PAGE_SIZE}")


def build_page(
    items: list[Item],
    start: Cursor,
    limit: int,
    total_count: int | None,
    revisions: Revisions,
    get_position: Callable[[Item], Position],
) -> ResultPage[Item]:
    """`items` has more than `limit` entries if another page follows."""
    next_cursor = (
        encode_cursor(start, revisions, get_position(items[limit - 1])) if len(items) > limit else None
    )
    return ResultPage(items[:limit], total_count, sum(revisions), next_cursor)


def slice_page(
    items: list[Item],
    start: Cursor,
    limit: int,
    revisions: Revisions,
    get_position: Callable[[Item], Position],
) -> ResultPage[Item]:
    """Return the page after `start` of all `items`, which are sorted by position."""
    index = bisect_right(items, start.after, key=get_position) if start.after else 0
    return build_page(items[index : index + limit + 1], start, limit, len(items), revisions, get_position)
