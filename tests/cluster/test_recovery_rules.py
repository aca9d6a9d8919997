"""The start rule, against a model of Raft's election."""

from itertools import combinations

from hypothesis import given
from hypothesis import strategies as st

from vantra.cluster.etcd.raft_log import LogPosition
from vantra.cluster.etcd.recovery_rules import (
    MemberRole,
    MemberState,
    NodeReport,
    Start,
    decide_start,
    get_quorum_size,
)

positions = st.none() | st.builds(LogPosition, st.integers(2, 4), st.integers(1, 5))


def create_reports(*log_positions):
    return {f"n{index}": NodeReport(MemberState.WAITING, item) for index, item in enumerate(log_positions)}


def list_startable_names(reports, lost_names=()):
    waiting = [name for name, report in reports.items() if report and report.state is MemberState.WAITING]
    return [name for name in waiting if isinstance(decide_start(name, reports, lost_names), Start)]


@given(st.sampled_from([1, 3, 5, 7]), st.data())
def test_every_possible_election_includes_newest_log(member_count, data):
    logs = data.draw(st.lists(positions, min_size=member_count, max_size=member_count).filter(any))
    reports = create_reports(*logs)
    quorum_size = get_quorum_size(member_count)
    with_data = [report for report in reports.values() if report.position]
    for report in with_data[: data.draw(st.integers(0, quorum_size - 1))]:
        report.state = MemberState.VOTING
    while names := list_startable_names(reports):
        reports[data.draw(st.sampled_from(names))].state = MemberState.VOTING
    running = [report.position for report in reports.values() if report.state is MemberState.VOTING]
    assert None not in running
    assert (len(running) >= quorum_size) == (len(with_data) >= quorum_size)
    for voters in combinations(running, quorum_size):
        assert max(voters) == max(filter(None, logs))


def test_membership_overrides_only_older_logs():
    reports = create_reports(LogPosition(2, 9), None, LogPosition(2, 5))
    reports["n0"].state = MemberState.VOTING
    reports["n0"].member_id = 10
    reports["n0"].members = {"n0": MemberRole(10), "n1": MemberRole(11)}
    assert list_startable_names(reports) == ["n1"]
    assert decide_start("n1", reports) == Start(("n0", "n1"))
    reports["n2"].position = LogPosition(3, 10)
    assert list_startable_names(reports) == ["n2"]


def test_new_cluster_needs_every_node():
    reports = create_reports(None, LogPosition(1, 3), None)
    assert list_startable_names(reports) == ["n0", "n1", "n2"]
    assert list_startable_names(reports | {"n2": None}) == []
    assert list_startable_names(reports | {"n2": NodeReport(MemberState.STOPPED)}) == []


def test_unreachable_node_blocks_start_until_it_is_assumed_lost():
    reports = create_reports(LogPosition(2, 9), LogPosition(3, 5)) | {"n2": None}
    assert list_startable_names(reports) == []
    assert list_startable_names(reports, ["n2"]) == ["n1"]
    assert list_startable_names(reports | {"n0": None}, ["n0", "n2"]) == []
