"""P3 and P4: acknowledged data stays, and reads never go back, on whichever node."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from verification.history import History
from verification.records import Pair, Request, Verdict

MAP_ROUTES = ("GET /v1/pair", "GET /v1/loop/couplings")
PAGE_ROUTE = "GET /v1/verdicts"
WRITE_ROUTE = "POST /v1/credentials/revoke"
NO_VERDICT = 0


class Read(NamedTuple):
    start: float
    end: float
    value: int  # A version or a revision.
    source: str


def _find_regressions(reads: Iterable[Read]) -> Iterator[tuple[Read, Read]]:
    """Yield (earlier, later) where `later` started after `earlier` had ended with a higher value."""
    by_end = sorted(reads, key=lambda read: read.end)
    highest_reads = list(itertools.accumulate(((read.value, read) for read in by_end), max))
    for read in by_end:
        index = bisect.bisect_left(by_end, read.start, key=lambda x: x.end)
        if index and highest_reads[index - 1][0] > read.value:
            yield highest_reads[index - 1][1], read


def _collect_reads(history: History) -> dict[Pair, list[Read]]:
    """Return the reads of each pair that ever had a verdict.

    Of consecutive scans with an equal result, only the first and the last constrain the order.
    """
    reads: dict[Pair, list[Read]] = {verdict.pair: [] for verdict in history.verdicts}
    for request in history.list_responses(*MAP_ROUTES):
        source = f"{request.route} on node {request.node}"
        for verdict in request.verdicts:
            reads[verdict.pair].append(Read(request.start, request.end, verdict.version, source))
        pair = request.arguments.get("sender", ""), request.arguments.get("receiver", "")
        if not request.verdicts and pair in reads:
            reads[pair].append(Read(request.start, request.end, NO_VERDICT, source))

    versions: dict[Pair, int] = {}
    previous_times = -math.inf, -math.inf
    for scan in history.scans:
        changes = dict.fromkeys(scan.removed, NO_VERDICT) | {x.pair: x.version for x in scan.changed}
        for pair, version in changes.items():
            reads[pair].append(Read(*previous_times, versions.get(pair, NO_VERDICT), "scan"))
            reads[pair].append(Read(scan.start, scan.end, version, "scan"))
        versions |= changes
        previous_times = scan.start, scan.end

    final_versions = {verdict.pair: verdict.version for verdict in history.final_verdicts}
    export_times = history.recording.export_start, history.recording.export_end
    for pair, pair_reads in reads.items():
        pair_reads.append(Read(*previous_times, versions.get(pair, NO_VERDICT), "scan"))
        pair_reads.append(Read(*export_times, final_versions.get(pair, NO_VERDICT), "export"))
    return reads


def _group_versions(history: History) -> dict[Pair, list[Verdict]]:
    versions = defaultdict(list)
    for verdict in sorted(history.verdicts, key=lambda x: x.version):
        versions[verdict.pair].append(verdict)
    return versions


def check_durable_verdicts(history: History) -> Iterator[str]:
    """The final map has every verdict that a reader received, or a later version."""
    final_versions = {verdict.pair: verdict.version for verdict in history.final_verdicts}
    for verdict in history.verdicts:
        if final_versions.get(verdict.pair, NO_VERDICT) < verdict.version:
            yield f"the final map lacks {verdict}"


def check_durable_writes(history: History) -> Iterator[str]:
    """The final audit log has every acknowledged write of the recorder."""
    subjects = {word for target in history.recording.audit_targets for word in target.split()}
    for request in history.list_responses(WRITE_ROUTE):
        if request.arguments["subject"] not in subjects:
            yield f"the audit log lacks {request}"


def check_acknowledged_verdicts(history: History) -> Iterator[str]:
    """Once an observation is acknowledged, every read has the verdicts that it decided.

    A lag policy may clear a pair between two observations, from earlier ones. The next one acknowledges that.
    A version that completes a coupling's effects is attributed by `revised_at`, which older releases lack.
    A withdrawal has no such time, so only the clearance that it withdraws is attributed.
    """
    reads, versions = _collect_reads(history), _group_versions(history)
    first_versions: dict[tuple[Pair, tuple[int, ...], float, int | None], Verdict] = {}
    for verdict in sorted(history.verdicts, key=lambda x: x.version):
        version = None if verdict.coupled and verdict.revised_at is None else verdict.version
        first_versions.setdefault((verdict.pair, verdict.tokens, verdict.decided_at, version), verdict)
    for verdict in first_versions.values():
        submissions = history.agents.submissions[verdict.receiver].values()
        if not any(x.service_end == verdict.decided_at for x in submissions) and (
            verdict.coupled or not _has_observed_tokens(history, verdict, verdict.decided_at)
        ):
            yield f"no observation ends at decided_at of {verdict}"
        time = verdict.revised_at or verdict.decided_at
        if not verdict.is_withdrawn:
            yield from _find_missing_reads(history, reads[verdict.pair], verdict, time, verdict.version)
        # The deciding version may have been replaced unseen. It exceeded those of earlier decisions.
        if time != verdict.decided_at or verdict.is_withdrawn:
            earlier = (x.version for x in versions[verdict.pair] if x.decided_at < verdict.decided_at)
            min_version = max((v for v in earlier if v < verdict.version), default=NO_VERDICT) + 1
            yield from _find_missing_reads(
                history, reads[verdict.pair], verdict, verdict.decided_at, min_version
            )


def _find_missing_reads(
    history: History, reads: list[Read], verdict: Verdict, time: float, min_version: int
) -> Iterator[str]:
    """Describe reads below `min_version` after the acknowledgment of an observation up to `time`."""
    submissions = history.agents.submissions[verdict.receiver].values()
    acknowledged_at = min((x.acknowledged_at for x in submissions if x.service_end >= time), default=math.inf)
    for read in reads:
        if read.value < min_version and read.start > acknowledged_at + history.clock_error:
            yield f"{read} lacks {verdict}, acknowledged at {acknowledged_at}"


def _has_observed_tokens(history: History, verdict: Verdict, time: float) -> bool:
    """Return whether the receiver observed each cited experiment in a hold that ended before `time`."""
    submissions = history.agents.submissions[verdict.receiver].values()
    leases = (history.agents.leases_by_token.get((verdict.sender, token)) for token in verdict.tokens)
    return all(
        lease
        and lease.release
        and lease.release.pulses
        and any(x.service_start <= lease.release.pulses[0][0] <= x.service_end < time for x in submissions)
        for lease in leases
    )


def check_read_order(history: History) -> Iterator[str]:
    """A read returns no older version, and no older revision, than any read that ended before it started."""
    for pair, reads in _collect_reads(history).items():
        for earlier, later in _find_regressions(reads):
            yield f"version of {pair}: {later} follows {earlier}"
    for route in MAP_ROUTES:
        reads = [
            Read(x.start, x.end, x.revision or 0, f"node {x.node}") for x in history.list_responses(route)
        ]
        for earlier, later in _find_regressions(reads):
            yield f"revision of {route}: {later} follows {earlier}"


def check_coupling_lists(history: History) -> Iterator[str]:
    """A loop's couplings include each one that was read before, unless a later version clears it."""
    reads = _collect_reads(history)
    first_read_times: defaultdict[str, dict[Pair, float]] = defaultdict(dict)
    for pair, versions in _group_versions(history).items():
        if coupled_suffix := list(itertools.takewhile(lambda x: x.coupled, reversed(versions))):
            time = min(read.end for read in reads[pair] if read.value >= coupled_suffix[-1].version)
            for loop in pair:
                first_read_times[loop][pair] = time
    for request in history.list_responses("GET /v1/loop/couplings"):
        listed_pairs = {verdict.pair for verdict in request.verdicts}
        for pair, time in first_read_times[request.arguments["id"]].items():
            if time < request.start and pair not in listed_pairs:
                yield f"node {request.node} omitted {pair} at {request.start}; it was read at {time}"


def check_version_order(history: History) -> Iterator[str]:
    """A version of a pair has one content, and a later version has no smaller token."""
    for versions in _group_versions(history).values():
        for earlier, later in itertools.pairwise(versions):
            if earlier.version == later.version or earlier.token > later.token:
                yield f"{later} replaces {earlier}"


def check_snapshots(history: History) -> Iterator[str]:
    """The pages of a scan belong to one revision, which determines their content."""
    for scan in history.scans:
        if len(set(scan.page_revisions)) > 1 or scan.duplicate_count:
            yield f"scan at {scan.start}: revisions {scan.page_revisions}, {scan.duplicate_count} duplicates"
    for earlier, later in itertools.pairwise(history.scans):
        if later.changed and later.page_revisions[0] <= earlier.page_revisions[0]:
            yield f"scan at {later.start}: changes without a revision above {earlier.page_revisions[0]}"
    first_pages: dict[tuple[int | None, str], Request] = {}
    for page in history.list_responses(PAGE_ROUTE):
        first_page = first_pages.setdefault((page.revision, page.arguments["cursor"]), page)
        if page.result != first_page.result:
            yield f"{page} differs from {first_page}"


def check_minority_refusal(history: History) -> Iterator[str]:
    """A node without a quorum serves no map read and acknowledges no write."""
    responses = history.list_responses(*MAP_ROUTES, WRITE_ROUTE)
    for fault in history.injections:
        for request in responses if fault.removes_quorum else ():
            if request.node in fault.nodes and fault.injected < request.start < request.end < fault.repairing:
                yield f"{request} succeeded during {fault.kind}"
