"""Decide how etcd's members start, stop or repair their membership when they have no quorum.

Assumption: only a minority of the disks is old, empty, damaged or of another history, so an intact disk
has each acknowledged write.
Invariant: an election can succeed only with the vote of the member that has the newest log.

No disk proves that it is current, so every node must report first. Only the logs of one history count.
Members then start in order of their logs, newest first, until exactly a quorum runs. A candidate needs
all of those votes, and the newest member refuses an older candidate. The remaining members join that
quorum as learners.

A failure during a rejoin can leave a log whose member is not a voter. The running members then report
their membership. A member that is not one of its voters stops, because it still answers candidates whose
membership is older. An empty voter starts last, and cannot be elected. The newest log never stops: a
learner can have acknowledged writes before it has applied its promotion, so it completes the promotion.
"""

from collections.abc import Collection, Mapping
from enum import StrEnum

import msgspec

from vantra.cluster.etcd.history import History
from vantra.cluster.etcd.raft_log import LogPosition

_BOOTSTRAP_TERM = 1  # The term of the initial membership entries; the first leader has a higher one.
_EMPTY_POSITION = LogPosition(0, 0)
_EARLIEST_EPOCH_ID = 1
_RESTORE_HINT = "run `vantra backup --offline` on one of them, then `vantra restore`"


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
    history: History = History()
    is_damaged: bool = False  # etcd fails on the disk, which is otherwise reported as empty.
    bootstrap_token: str = ""  # The token that the member started with, or else a random one.
    lost_names: tuple[str, ...] = ()  # The nodes of `--assume-lost`.
    has_pending_restore: bool = False
    has_free_space: bool = True
    quota_bytes: int = 0  # As configured.
    peer_urls: tuple[str, ...] = ()  # Of the configured nodes, sorted. Empty from 0.3.0.
    supervisor_id: str = ""  # Random. Empty from 0.3.0.
    is_excluded: bool = False  # The running cluster lacks this machine, so it runs no worker.
    is_outdated: bool = False  # A later configuration of a peer lacks this machine, so it runs no worker.
    cluster_epoch_id: int = 0  # Of `history`, or else the highest seen on a node with the same `peer_urls`.
    cluster_has_pending_restore: bool = False  # On a reachable node with the same `peer_urls`.
    database_bytes: int = 0
    needs_defragmentation: bool = False
    group_index: int | None = None  # None for the control etcd.

    @property
    def has_history(self) -> bool:
        return self.is_damaged or (self.position is not None and self.position.term > _BOOTSTRAP_TERM)


class Wait(msgspec.Struct, frozen=True):
    reason: str
    has_too_few_disks: bool = False


class Start(msgspec.Struct, frozen=True):
    # If set, the disk lacks this node's voter, which starts empty among these members.
    existing_members: tuple[str, ...] | None = None
    bootstrap_token: str = ""  # Empty unless every node of a new cluster has published one.


class Stop(msgspec.Struct, frozen=True):
    reason: str


class Repair(msgspec.Struct, frozen=True):
    """Commit the whole log at `position`, whose membership is `members`, and make `voter_name` a voter."""

    position: LogPosition
    members: dict[str, MemberRole]
    voter_name: str
    # Their logs are unknown and may have other entries at the repair's indexes, so they get new member ids.
    replaced_names: tuple[str, ...]


def get_quorum_size(member_count: int) -> int:
    return member_count // 2 + 1


def decide_start(
    name: str, reports: Mapping[str, NodeReport | None], lost_names: Collection[str] = ()
) -> Wait | Start:
    """Decide for the waiting member `name`.

    `reports` has every configured node, with None for an unreachable one. `lost_names` are unreachable
    nodes whose logs the operator has given up.
    """
    known = _select_known_reports(reports)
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
        return Start(bootstrap_token=_select_bootstrap_token(known.values()))
    foreign_names = _find_foreign_names(known, quorum_size)
    if foreign_names is None:
        return Wait(_describe_histories(known))
    if running := ", ".join(node for node in foreign_names if known[node].state is MemberState.VOTING):
        return Wait(f"{running} still runs with data of another history")
    known |= dict.fromkeys(foreign_names, NodeReport(MemberState.WAITING))
    disk_count = sum(bool(report.position) or report.state is MemberState.VOTING for report in known.values())
    if disk_count < quorum_size:
        return Wait(f"only {disk_count} of {len(reports)} members have data; {_RESTORE_HINT}", True)
    return _select_next_member(name, known, quorum_size)


def decide_running(name: str, reports: Mapping[str, NodeReport | None]) -> Stop | Repair | None:
    """Decide for the member `name`, which runs without a quorum. None leaves it running."""
    known, quorum_size = _select_known_reports(reports), get_quorum_size(len(reports))
    foreign_names = _find_foreign_names(known, quorum_size)
    if foreign_names is None or name in foreign_names:
        return Stop("other nodes have data of another history")
    lost_names = {node for report in known.values() for node in report.lost_names}
    if reports.keys() - known.keys() - lost_names:
        return None
    known |= dict.fromkeys(foreign_names, NodeReport(MemberState.WAITING))
    report, source_name = known[name], _select_membership_source(known)
    if source_name is None:
        return None
    if source_name != name:
        members = _get_overriding_members(report, known[source_name])
        if members and (not _is_voter(name, members) or report.member_id not in (0, members[name].id)):
            return Stop(f"it is not a voter in the log of {source_name}")
        return None
    assert report.members and report.position
    is_voter = _is_voter(name, report.members)
    if any(other.position and other.position > report.position for other in known.values()):
        return None if is_voter else Stop("it is not a voter, and another log is newer")
    others = [other for node, other in known.items() if node != name and other.state is MemberState.VOTING]
    # Only a member that reports its membership reports its current position.
    if len(others) >= quorum_size or not all(other.members for other in others):
        return None
    absent_names = [node for node in known if not _is_voter(node, report.members)]
    disk_names = {
        node for node, other in known.items() if other.position or other.state is MemberState.VOTING
    }
    if not absent_names or len(disk_names) < quorum_size:
        return None
    if is_voter and len(known) - len(absent_names) >= quorum_size:
        return None
    voter_name = absent_names[0] if is_voter else name
    replaced_names = tuple(node for node in report.members if node not in (*disk_names, voter_name))
    return Repair(report.position, report.members, voter_name, replaced_names)


def _select_known_reports(reports: Mapping[str, NodeReport | None]) -> dict[str, NodeReport]:
    states = MemberState.WAITING, MemberState.VOTING
    return {node: report for node, report in reports.items() if report and report.state in states}


def _select_bootstrap_token(reports: Collection[NodeReport]) -> str:
    started = [report for report in reports if report.position or report.state is MemberState.VOTING]
    tokens = [report.bootstrap_token for report in (*started, *reports)]
    return tokens[0] if all(tokens) else ""


def _find_foreign_names(reports: Mapping[str, NodeReport], quorum_size: int) -> list[str] | None:
    """Return the nodes whose disks are not of the cluster's history, or None if that is undecidable.

    If histories conflict, the cluster's is on a majority of the disks, and no other is known to be later.
    """
    histories = {node: _infer_history(x, reports.values()) for node, x in reports.items() if x.position}
    if not any(first.conflicts_with(second) for first in histories.values() for second in histories.values()):
        return []
    last_epoch_id = max(history.epoch_id for history in histories.values())
    for history in sorted(histories.values(), key=lambda history: history.epoch_id, reverse=True):
        foreign_names = [node for node, other in histories.items() if other.conflicts_with(history)]
        others = [other for other in histories.values() if not other.conflicts_with(history)]
        is_consistent = not any(first.conflicts_with(second) for first in others for second in others)
        if len(others) >= quorum_size and is_consistent:
            return foreign_names if history.epoch_id in (0, last_epoch_id) else None
    return None


def _infer_history(report: NodeReport, reports: Collection[NodeReport]) -> History:
    """In one history, a log that lacks a committed epoch cannot outrank the logs that have it."""
    positions = [
        other.position
        for other in reports
        if other.position and other.history.epoch_id and not other.history.conflicts_with(report.history)
    ]
    if report.history.lacks_epoch and report.position and positions and report.position > min(positions):
        return History(report.history.cluster_id, _EARLIEST_EPOCH_ID)
    return report.history


def _describe_histories(reports: Mapping[str, NodeReport]) -> str:
    last_epoch_id = max(report.history.epoch_id for report in reports.values())
    names = [node for node, x in reports.items() if x.position and x.history.epoch_id == last_epoch_id]
    return (
        "the disks belong to different histories of the cluster, as before and after a restore, and the "
        f"latest is only on {', '.join(names)}; put back the right data directories, or {_RESTORE_HINT}"
    )


def _is_voter(name: str, members: Mapping[str, MemberRole]) -> bool:
    return name in members and not members[name].is_learner


def _select_membership_source(reports: Mapping[str, NodeReport]) -> str | None:
    """Return the running member with the newest log that reports its membership, preferably a voter."""
    ranks = [
        (report.position, _is_voter(node, report.members), node)
        for node, report in reports.items()
        if report.members and report.position and report.state is MemberState.VOTING
    ]
    return max(ranks)[-1] if ranks else None


def _get_overriding_members(report: NodeReport, source: NodeReport) -> dict[str, MemberRole] | None:
    """A membership overrides only logs that are no newer than its source's, so the newest log stays."""
    is_newer = (report.position or _EMPTY_POSITION) > (source.position or _EMPTY_POSITION)
    return None if is_newer else source.members


def _select_next_member(name: str, reports: Mapping[str, NodeReport], quorum_size: int) -> Wait | Start:
    source_name = _select_membership_source(reports)
    candidates: list[tuple[LogPosition, str, Start]] = []
    for node, report in reports.items():
        position, start = report.position, Start()
        if source_name and (members := _get_overriding_members(report, reports[source_name])):
            if not _is_voter(node, members):
                continue
            if members[node].id != report.member_id:
                position, start = _EMPTY_POSITION, Start(tuple(members))
        if position and report.state is MemberState.WAITING:
            candidates.append((position, node, start))
    if (
        sum(report.state is MemberState.VOTING for report in reports.values()) >= quorum_size
        or not candidates
    ):
        return Wait("the running members have not answered a linearizable read")
    _, newest, start = max(candidates)
    return start if newest == name else Wait(f"{newest} has the newest log of the waiting members")
