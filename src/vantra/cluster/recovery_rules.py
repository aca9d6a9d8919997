"""Decide how a stopped etcd member may start when the other members have no quorum.

Assumption: only a minority of the disks is old or empty, so an intact disk has each acknowledged write.
Invariant: an election can succeed only with the vote of the member that has the newest log.

No disk proves that it is current, so every node must report first. Members then start in order of their
logs, newest first, until exactly a quorum runs. A candidate needs all of those votes, and the newest
member refuses an older candidate. The remaining members join that quorum as learners.
"""

from collections.abc import Collection, Mapping
from enum import StrEnum

import msgspec

from vantra.cluster.raft_log import LogPosition

_BOOTSTRAP_TERM = 1  # The term of the initial membership entries; the first leader has a higher one.


class MemberState(StrEnum):
    STOPPED = "stopped"  # Not ready to compare logs.
    WAITING = "waiting"
    REJOINING = "rejoining"
    VOTING = "voting"


class NodeReport(msgspec.Struct):
    """What a node's supervisor tells the other supervisors."""

    state: MemberState = MemberState.STOPPED
    position: LogPosition | None = None  # None for an empty disk. A lower bound while the member votes.
    has_pending_restore: bool = False
    has_free_space: bool = True
    database_bytes: int = 0
    needs_defragmentation: bool = False

    @property
    def has_history(self) -> bool:
        return self.position is not None and self.position.term > _BOOTSTRAP_TERM


def get_quorum_size(member_count: int) -> int:
    return member_count // 2 + 1


def find_start_blocker(
    name: str, reports: Mapping[str, NodeReport | None], lost_names: Collection[str] = ()
) -> str | None:
    """Return why the waiting member `name` must not vote yet, or None if it may start.

    `reports` has every configured node, with None for an unreachable one. `lost_names` are unreachable
    nodes whose logs the operator has given up.
    """
    known = {
        node: report
        for node, report in reports.items()
        if report and report.state in (MemberState.WAITING, MemberState.VOTING)
    }
    has_history = any(report.has_history for report in known.values())
    if missing := [node for node in reports if node not in known and node not in lost_names]:
        if not has_history:
            return (
                f"no reachable node has data, and a new cluster needs every node; start {', '.join(missing)}"
            )
        return (
            f"there is no quorum, and {', '.join(missing)} may have the newest log; "
            "start every node, or pass --assume-lost for a node that cannot return"
        )
    quorum_size = get_quorum_size(len(reports))
    if len(known) >= quorum_size and not has_history:
        return None
    voting_count = sum(report.state is MemberState.VOTING for report in known.values())
    if voting_count >= quorum_size:
        return "a majority of the members is running, but has not answered a linearizable read"
    candidates = [
        (report.position, node)
        for node, report in known.items()
        if report.state is MemberState.WAITING and report.position
    ]
    if voting_count + len(candidates) < quorum_size:
        return (
            f"only {voting_count + len(candidates)} of {len(reports)} members have data; "
            "run `vantra backup --offline` on one of them, then `vantra restore`"
        )
    _, newest = max(candidates)
    return None if newest == name else f"{newest} has the newest log of the waiting members and starts first"
