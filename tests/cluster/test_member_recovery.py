"""Acknowledged writes survive crashes, and a minority of old or empty disks (P3)."""

import shutil

import pytest

from tests.cluster.harness import create_node_cluster, wait_until
from vantra.cluster.etcd.membership import register_learner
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
