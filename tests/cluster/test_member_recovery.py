"""Acknowledged writes survive crashes, and a minority of old or empty disks (P3)."""

import shutil

import pytest

from tests.cluster.harness import create_node_cluster, wait_until
from vantra.cluster.etcd import wal
from vantra.cluster.etcd.member_disk import MemberDisk
from vantra.cluster.etcd.membership import promote_learner, register_learner
from vantra.cluster.etcd.protobuf import encode_message
from vantra.cluster.etcd.raft_log import read_log_state
from vantra.cluster.etcd.recovery_rules import NodeReport
from vantra.cluster.etcd.reports import ReportExchange
from vantra.cluster.local import LocalCluster
from vantra.store.interface import Put


async def list_voter_ids(cluster, index):
    members = await wait_until(cluster.clients[index].list_members)
    return {member.id for member in members if not member.is_learner}


async def test_clean_restart_keeps_member_but_rollback_replaces_it(cluster):
    voter_ids = await list_voter_ids(cluster, 0)
    await cluster.processes[2].stop()
    assert cluster.processes[2].exit_code == 0
    old_disk = cluster.copy_disk(2)
    cluster.start_nodes(2)
    await cluster.wait_for_voters(2)
    assert await list_voter_ids(cluster, 0) == voter_ids

    await cluster.write_keys()
    await cluster.processes[2].stop()
    cluster.replace_disk(2, old_disk)
    cluster.start_nodes(2)
    await cluster.wait_for_voters(2)
    new_voter_ids = await list_voter_ids(cluster, 0)
    assert (len(new_voter_ids), len(new_voter_ids & voter_ids)) == (3, 2)
    await cluster.check_acknowledged_keys(2)
    assert len(list(cluster.configs[2].data_directory.glob("etcd-*"))) == 1


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_stale_majority_waits_for_newest_log(cluster, disk):
    await cluster.processes[1].stop()
    old_disk = cluster.copy_disk(1) if disk == "old" else None
    cluster.start_nodes(1)
    await cluster.wait_for_voters(1)
    await cluster.kill_nodes(2)
    await cluster.write_keys()
    await cluster.kill_nodes(0, 1)
    cluster.replace_disk(1, old_disk)

    cluster.start_nodes(1, 2)  # Only node 0 has the last writes.
    for index in (1, 2):
        await cluster.wait_for_message(index, "and node-0 may have the newest log")
        assert not cluster.has_member_process(index)
    cluster.start_nodes(0)
    await cluster.wait_for_voters(0, 1, 2)
    await cluster.check_acknowledged_keys(0, 1, 2)


async def test_stale_majority_loses_writes_without_supervisors(tmp_path):
    async with LocalCluster(tmp_path, worker_count=0) as cluster:
        store, disk = cluster.open_store(), cluster.configs[1].data_directory
        for config in cluster.configs:
            await wait_until(lambda config=config: read_log_state(config.data_directory / "etcd-0"))
        cluster.members[2].kill()
        cluster.members[1].kill()
        old_disk = shutil.copytree(disk, tmp_path / "copy")
        cluster.members[1].start()
        await wait_until(lambda: store.commit([], [Put("acknowledged", b"")]))
        for member in cluster.members:
            member.kill()
        shutil.rmtree(disk)
        old_disk.rename(disk)
        for member in cluster.members[1:]:
            member.start()
        new_store = cluster.open_store(1)
        assert (await wait_until(lambda: new_store.get_range("acknowledged"))).entries == []


async def test_intact_disk_restores_quorum_of_surviving_member(cluster):
    await cluster.kill_nodes(1, 2)
    async with ReportExchange(cluster.configs[1], NodeReport()) as exchange:

        async def fetch_reported_members():
            report = (await exchange.collect_reports())["node-0"]
            return report and report.members

        assert len(await wait_until(fetch_reported_members)) == 3
    cluster.start_nodes(1, 2)
    await cluster.wait_for_voters(0, 1, 2)
    assert "an empty log" not in cluster.read_log(1) + cluster.read_log(2)
    await cluster.check_acknowledged_keys(0, 1, 2)


async def test_operator_can_recover_without_lost_node(cluster):
    await cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes(1, 2, options=["--assume-lost", "node-0"])
    await cluster.wait_for_voters(1, 2)
    await cluster.write_keys()
    cluster.replace_disk(0)
    cluster.start_nodes(0)
    await cluster.wait_for_voters(0)
    await cluster.check_acknowledged_keys(0, 1, 2)


@pytest.mark.parametrize("disk", ["intact", "empty"])
async def test_whole_cluster_crash_during_rejoin(cluster, disk):
    await cluster.kill_nodes(2)
    await cluster.write_keys()
    await wait_until(lambda: register_learner(cluster.configs[2], cluster.clients[0]))
    await cluster.kill_nodes(0, 1)
    if disk == "empty":
        cluster.replace_disk(1)
    cluster.start_nodes(0, 1, 2)
    await cluster.wait_for_voters(0, 1, 2)
    await cluster.check_acknowledged_keys(0, 1, 2)
    assert len(await list_voter_ids(cluster, 0)) == 3


async def test_node_rejoins_while_another_learner_is_down(tmp_path):
    async with create_node_cluster(tmp_path, node_count=5) as cluster:
        cluster.start_nodes(*range(5))
        await cluster.wait_for_voters(*range(5))
        await cluster.kill_nodes(3, 4)
        await cluster.write_keys()
        await wait_until(lambda: register_learner(cluster.configs[4], cluster.clients[0]))
        cluster.replace_disk(3)
        cluster.start_nodes(3)
        await cluster.wait_for_voters(3)
        assert len(await list_voter_ids(cluster, 0)) == 5
        await cluster.kill_nodes(0)
        cluster.start_nodes(4)
        await cluster.wait_for_voters(4)
        await cluster.check_acknowledged_keys(1, 2, 3, 4)


async def test_write_of_member_that_has_not_applied_its_promotion_survives(cluster):
    await cluster.kill_nodes(2)
    learner_id = await wait_until(lambda: register_learner(cluster.configs[2], cluster.clients[0]))
    commit_index = (await cluster.clients[0].get_status()).raft_index
    disk = MemberDisk(cluster.configs[2])
    disk.set_current_copy(disk.get_unused_copy())
    cluster.start_member(2, **{"initial-cluster-state": "existing"})
    await promote_learner(learner_id, cluster.processes[2], *cluster.clients[::-2], lambda: None)
    await cluster.check_acknowledged_keys(1, 2)
    await cluster.kill_nodes(1)
    await cluster.write_keys()
    await cluster.kill_nodes(0, 2)
    cluster.replace_disk(0)
    for copy in map(cluster.get_current_copy, (1, 2)):  # Raft does not synchronize the commit index.
        state = encode_message({1: read_log_state(copy).position.term, 2: 0, 3: commit_index})
        wal.append_records(wal.list_segments(copy)[0], [(wal.STATE_RECORD, state)])
        (copy / "member/snap/db").unlink()  # The log is complete, so etcd rebuilds the database.

    cluster.start_nodes(0, 1, 2)
    await cluster.wait_for_voters(0, 1, 2)
    await cluster.check_acknowledged_keys(0, 1, 2)
    assert len(await list_voter_ids(cluster, 0)) == 3


@pytest.mark.parametrize("node_count", [3, 5])
async def test_operator_can_recover_without_lost_nodes_during_rejoin(tmp_path, node_count):
    indices, learner = range(node_count), node_count - 1
    lost = indices[node_count // 2 : learner]
    async with create_node_cluster(tmp_path, node_count) as cluster:
        cluster.start_nodes(*indices)
        await cluster.wait_for_voters(*indices)
        await cluster.kill_nodes(learner)
        await wait_until(lambda: register_learner(cluster.configs[learner], cluster.clients[0]))
        await cluster.write_keys()
        await cluster.kill_nodes(*lost)
        cluster.start_nodes(learner, options=[f"--assume-lost=node-{index}" for index in lost])
        await cluster.wait_for_voters(learner)
        await cluster.write_keys()
        cluster.start_nodes(*lost)
        await cluster.wait_for_voters(*indices)
        await cluster.check_acknowledged_keys(*indices)
        assert len(await list_voter_ids(cluster, 0)) == node_count


async def test_intact_disks_form_quorum_beside_damaged_database(cluster):
    await cluster.kill_nodes(0, 1, 2)
    _, newest = max((read_log_state(cluster.get_current_copy(x)).position, x) for x in range(3))
    with (cluster.get_current_copy(newest) / "member/snap/db").open("r+b") as file:
        file.write(bytes(8192))
    cluster.start_nodes(0, 1, 2)
    await cluster.wait_for_voters(0, 1, 2)
    await cluster.check_acknowledged_keys(0, 1, 2)


@pytest.mark.xfail(strict=True, reason="K10")
async def test_quorum_survives_a_failure_during_another_rejoin(cluster):
    await cluster.kill_nodes(2)
    await wait_until(lambda: register_learner(cluster.configs[2], cluster.clients[0]))
    await cluster.kill_nodes(1)
    cluster.start_nodes(2)
    await cluster.wait_for_message(2, "the etcd member ")
    assert "node-1 may have the newest log" not in cluster.read_log(2)
