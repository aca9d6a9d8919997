"""The recovery rules, against a model of Raft with rejoins, a power loss and a minority of bad disks."""

import random
from dataclasses import dataclass, replace

import pytest

from vantra.cluster.etcd.history import History
from vantra.cluster.etcd.raft_log import LogPosition
from vantra.cluster.etcd.recovery_rules import (
    MemberRole,
    MemberState,
    NodeReport,
    Repair,
    Start,
    Stop,
    decide_running,
    decide_start,
    get_quorum_size,
)

CURRENT_HISTORY = History(7, 200)
EARLIER_HISTORIES = (History(6, 100), History(7, 100), History(7, 0, lacks_epoch=True))
SCHEDULE_COUNT = 3000
STEP_COUNT = 300


@dataclass(frozen=True)
class Disk:
    member_id: int
    log: tuple = ()  # The membership after each entry.
    commit_index: int = 0
    history: History = CURRENT_HISTORY
    is_damaged: bool = False

    @property
    def members(self):
        return self.log[self.commit_index - 1] if self.log else None

    @property
    def position(self):
        return LogPosition(2 if self.history == CURRENT_HISTORY else 3, len(self.log)) if self.log else None


def list_voters(members):
    return [name for name, role in members.items() if not role.is_learner]


def simulate_history(rng, names):
    """Return every version of each node's disk, and the highest acknowledged index. n0 leads."""
    log = [{name: MemberRole(index + 1) for index, name in enumerate(names)}]
    versions = {name: [Disk(role.id, tuple(log), 1)] for name, role in log[0].items()}
    commit_index, next_id = 1, 100
    for _ in range(rng.randrange(80)):
        members, name = log[commit_index - 1], rng.choice(names)
        if rng.random() < 0.6:
            if name in members:  # A learner's copy replaces its node's disk.
                versions[name].append(Disk(members[name].id, tuple(log), commit_index))
        elif rng.random() < 0.5 or log[-1] != members:  # One change of the membership at a time.
            log.append(log[-1])
        elif len(members) < len(names):
            (absent,), next_id = set(names) - members.keys(), next_id + 1
            log.append(members | {absent: MemberRole(next_id, is_learner=True)})
        elif learners := [x for x in members if members[x].is_learner]:
            if versions[learners[0]][-1].member_id == members[learners[0]].id:
                log.append(members | {learners[0]: MemberRole(members[learners[0]].id)})
        elif name != "n0":
            log.append({x: role for x, role in members.items() if x != name})
        versions["n0"].append(Disk(1, tuple(log), commit_index))
        while commit_index < len(log):
            members = log[commit_index - 1]
            disks = [
                versions[x][-1] for x in list_voters(members) if versions[x][-1].member_id == members[x].id
            ]
            if sum(len(disk.log) > commit_index for disk in disks) < get_quorum_size(len(names)):
                break
            commit_index += 1
    return versions, commit_index


def create_bad_disk(rng, versions):
    foreign = Disk(versions[0].member_id, versions[0].log * 100, 100, rng.choice(EARLIER_HISTORIES))
    return rng.choice([rng.choice(versions), Disk(0), replace(versions[-1], is_damaged=True), foreign])


def list_electable_names(disks, running):
    def count_votes(candidate):
        return sum(
            name in running
            and disks[name].member_id == candidate.members[name].id
            and disks[name].history.cluster_id == candidate.history.cluster_id
            and (not disks[name].log or disks[name].position <= candidate.position)
            for name in list_voters(candidate.members)
        )

    return [
        name
        for name in running
        if disks[name].log
        and disks[name].members.get(name) == MemberRole(disks[name].member_id)
        and count_votes(disks[name]) >= get_quorum_size(len(list_voters(disks[name].members)))
    ]


def apply_repair(disk, repair):
    members = dict(disk.log[-1])
    if (role := repair.members.get(repair.voter_name)) is None:
        members.setdefault(repair.voter_name, MemberRole(1000 + len(disk.log)))
    elif repair.voter_name in members:
        members[repair.voter_name] = MemberRole(role.id)
    members |= {name: MemberRole(2000 + index) for index, name in enumerate(repair.replaced_names)}
    return replace(disk, log=(*disk.log, members), commit_index=len(disk.log) + 1)


def simulate_recovery(rng, names, disks, lost_names):
    """Yield the disk of each member that can win an election, at any step."""
    running, reporting, failed = {}, set(), set()  # `running` has the membership that an empty voter fetched.

    def build_report(name):
        disk, state = disks[name], MemberState.VOTING if name in running else MemberState.WAITING
        if name in failed:
            return NodeReport(state, is_damaged=True, lost_names=lost_names)
        members = disk.members or running[name] if name in reporting else None
        member_id = disk.member_id if disk.log else 0
        return NodeReport(state, disk.position, member_id, members, disk.history, lost_names=lost_names)

    for _ in range(STEP_COUNT):
        name = rng.choice(list(disks))
        reports = {x: build_report(x) if x in disks else None for x in names}
        if name not in running:
            if isinstance(start := decide_start(name, reports, lost_names), Start):
                members = None
                if start.existing_members:
                    members = max((disks[x] for x in reporting), key=lambda x: len(x.log)).members
                    disks[name] = Disk(members[name].id)
                    failed.discard(name)
                if disks[name].is_damaged:
                    failed.add(name)
                else:
                    running[name] = members
        elif name not in reporting:
            reporting.add(name)
        elif isinstance(decision := decide_running(name, reports), Stop | Repair):
            del running[name]
            reporting.remove(name)
            if isinstance(decision, Repair):
                disks[name] = apply_repair(disks[name], decision)
        electable_names = list_electable_names(disks, running)
        yield from (disks[x] for x in electable_names)
        if electable_names and len(reporting) == len(running):
            return


@pytest.mark.parametrize("node_count", [3, 5, 7])
@pytest.mark.parametrize("has_lost_nodes", [False, True])
def test_every_leader_has_every_acknowledged_write(node_count, has_lost_nodes):
    names = [f"n{index}" for index in range(node_count)]
    for seed in range(SCHEDULE_COUNT // node_count):
        rng = random.Random(seed)
        versions, acknowledged_index = simulate_history(rng, names)
        bad_names = tuple(rng.sample(names, rng.choice([node_count // 2, rng.randint(0, node_count // 2)])))
        disks = {name: versions[name][-1] for name in names if name not in bad_names}
        if not has_lost_nodes:
            disks |= {name: create_bad_disk(rng, versions[name]) for name in bad_names}
        leaders = list(simulate_recovery(rng, names, disks, bad_names if has_lost_nodes else ()))
        assert leaders, seed
        for leader in leaders:
            assert leader.history == CURRENT_HISTORY and len(leader.log) >= acknowledged_index, seed
