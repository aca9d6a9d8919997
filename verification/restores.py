"""Divides a history with restores into branches, in each of which no saved data may be lost.

A restore discards what was saved from the start of its backup until it takes effect. One branch ends at each
restore, and the last one at the final state. Each omits the intervals that earlier restores discarded.
"""

import dataclasses
import math
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from verification.history import History
from verification.plant_log import Interval
from verification.records import Pair, Request, Scan, Verdict

Check = Callable[[History], Iterator[str]]

REVISIONS_PER_RESTORE = 2**48  # A restored store restarts its revisions.


def check_surviving_branch(check: Check, history: History) -> Iterator[str]:
    return check(_build_branch(history, _list_discarded_intervals(history), math.inf))


def check_each_branch(check: Check, history: History) -> Iterator[str]:
    discarded = _list_discarded_intervals(history)
    ends = [*(interval.end for interval in discarded), math.inf]
    branches = (_build_branch(history, discarded[:index], end) for index, end in enumerate(ends))
    return iter(dict.fromkeys(violation for branch in branches for violation in check(branch)))


def _list_discarded_intervals(history: History) -> list[Interval]:
    return sorted(
        Interval(x.backup_start, x.repairing) for x in history.injections if x.backup_start is not None
    )


def _build_branch(history: History, discarded: Sequence[Interval], end: float) -> History:
    if not discarded and end == math.inf:
        return history

    def compute_revision_offset(read: Request | Scan) -> int | None:
        """Return None if `read` is not in the branch."""
        if read.start > end or any(x.start < read.end and read.start < x.end for x in discarded):
            return None
        return REVISIONS_PER_RESTORE * sum(x.end <= read.start for x in discarded)

    requests = [
        replace(request, revision=request.revision and request.revision + offset)
        for request in history.requests
        if (offset := compute_revision_offset(request)) is not None
    ]
    scans = list(_select_scans(history.scans, compute_revision_offset))
    branch = dataclasses.replace(history, requests=requests, scans=scans)
    if end < math.inf:  # An empty export before all reads constrains none of them.
        branch.recording = replace(history.recording, export_start=-math.inf, export_end=-math.inf)
        branch.final_verdicts = []
    return branch


def _select_scans(scans: list[Scan], compute_revision_offset: Callable[[Scan], int | None]) -> Iterator[Scan]:
    """Yield the scans that have an offset, each as its difference from the previous one of them."""
    current: dict[Pair, Verdict | None] = {}
    pending: dict[Pair, Verdict | None] = {}
    for scan in scans:
        pending |= dict.fromkeys(scan.removed) | {verdict.pair: verdict for verdict in scan.changed}
        if (offset := compute_revision_offset(scan)) is not None:
            changes = {pair: verdict for pair, verdict in pending.items() if verdict != current.get(pair)}
            yield replace(
                scan,
                page_revisions=[revision + offset for revision in scan.page_revisions],
                changed=[verdict for verdict in changes.values() if verdict],
                removed=[pair for pair, verdict in changes.items() if verdict is None],
            )
            current |= changes
            pending = {}
