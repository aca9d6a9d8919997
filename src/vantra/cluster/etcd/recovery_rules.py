"""Decide how a stopped etcd member may start when the other members have no quorum.

Assumption: only a minority of the disks is old or empty, so an intact disk has each acknowledged write.
Invariant: an election can succeed only with the vote of the member that has the newest log.

No disk proves that it is current, so every node must report first. Members then start in order of their
logs, newest first, until exactly a quorum runs. A candidate needs all of those votes, and the newest
member refuses an older candidate. The remaining members join that quorum as learners.

A failure during a rejoin can leave a log whose member is no longer a voter. The running members then
report their membership, and only its voters count. An empty voter starts last, and cannot be elected.
"""

from collections.abc import Collection, Mapping
from enum import StrEnum

import msgspec

from vantra.cluster.etcd.raft_log import LogPosition

_BOOTSTRAP_TERM = 1  # The term of the initial membership entries; the first leader has a higher one.
_EMPTY_POSITION = LogPosition(0, 0)


class MemberState(StrEnum):
    STOPPED = "stopped"  # Not ready to compare logs.
    WAITING = "waiting"
    REJOINING = "rejoining"
    VOTING = "voting"


class MemberRole(msgspec.Struct, frozen=True):
    id: int
    is_learner: bool = False


class NodeReport(msgspec.Struct, omit_defaults=True):
    """What a node's supervisor tells the other supervisors."""

    state: MemberState = MemberState.STOPPED
    position: LogPosition | None = None  # None for an empty disk. A lower bound while the member votes.
    member_id: int = 0  # The member that wrote the log.
    members: dict[str, MemberRole] | None = None  # By node; set while a running member lacks a quorum.
    has_pending_restore: bool = False
    has_free_space: bool = True
    database_bytes: int = 0
    needs_defragmentation: bool = False

    @property
    def has_history(self) -> bool:
        return self.position is not None and self.position.term > _BOOTSTRAP_TERM


class Wait(msgspec.Struct, frozen=True):
    reason: str


class Start(msgspec.Struct, frozen=True):
    # If set, the disk lacks this node's voter, which starts empty among these members.
    existing_members: tuple[str, ...] | None = None


def get_quorum_size(member_count: int) -> int:
    return member_count // 2 + 1


def decide_start(
    name: str, reports: Mapping[str, NodeReport | None], lost_names: Collection[str] = ()
) -> Wait | Start:
    """Decide for the waiting member `name`.

    `reports` has every configured node, with None for an unreachable one. `lost_names` are unreachable
    nodes whose logs the operator has given up.
    """
    known = {
        node: report
        for node, report in reports.items()
        if report and report.state in (MemberState.WAITING, MemberState.VOTING)
    }
    has_history = any(report.has_history for report in known.values())
    if missing := ", ".join(node for node in reports if node not in known and node not in lost_names):
        if not has_history:
            return Wait(f"no reachable node has data, and a new cluster needs every node; start {missing}")
        return Wait(
            f"there is no quorum, and {missing} may have the newest log; "
            "start every node, or pass --assume-lost for a node that cannot return"
        )
    quorum_size = get_quorum_size(len(reports))
    if len(known) >= quorum_size and not has_history:
        return Start()
    disk_count = sum(report.position is not None for report in known.values())
    if disk_count < quorum_size:
        return Wait(
            f"only {disk_count} of {len(reports)} members have data; "
            "run `vantra backup --offline` on one of them, then `vantra restore`"
        )
    return _select_next_member(name, known, quorum_size)


def _select_next_member(name: str, reports: Mapping[str, NodeReport], quorum_size: int) -> Wait | Start:
    sources = [report for report in reports.values() if report.members and report.state is MemberState.VOTING]
    source = max(sources, key=lambda report: report.position or _EMPTY_POSITION, default=None)
    running_count = 0
    candidates: list[tuple[LogPosition, str, Start]] = []
    for node, report in reports.items():
        position, start = report.position, Start()
        # A membership overrides only logs that are no newer than its source's, so the newest log stays.
        if source and source.members and source.position and (not position or position <= source.position):
            member = source.members.get(node)
            if member is None or member.is_learner:
                continue
            if member.id != report.member_id:
                position, start = _EMPTY_POSITION, Start(tuple(source.members))
        if report.state is MemberState.VOTING:
            running_count += 1
        elif position:
            candidates.append((position, node, start))
    if running_count >= quorum_size or not candidates:
        return Wait("the running members have not answered a linearizable read")
    _, newest, start = max(candidates)
    return start if newest == name else Wait(f"{newest} has the newest log of the waiting members")
