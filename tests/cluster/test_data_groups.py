"""Data groups in `vantra init` and `vantra node`, as real processes."""

import json
import shutil
from collections import Counter

import msgspec
import pytest

from tests.cluster.harness import VOTING_MESSAGE, create_node_cluster, run_vantra, wait_until
from tests.cluster.test_joined_nodes import open_client, wait_for_response
from vantra.api.errors import ApiError
from vantra.cluster.config import CONFIG_FILE, load_node_config
from vantra.cluster.node_addition import add_nodes
from vantra.store.format import FORMAT_KEY
from vantra.store.interface import Put, StoreUnavailableError


def load_configs(directory):
    return [load_node_config(path) for path in directory.glob("node-*")]


def list_voting_groups(cluster, index):
    records = [json.loads(line) for line in cluster.read_log(index).splitlines() if VOTING_MESSAGE in line]
    return {record.get("data_group") for record in records}


async def start_nodes(cluster, *indices):
    """Return once each of their members votes, and the store is initialized."""
    cluster.start_nodes(*indices)
    for index in indices:
        expected = {member.group_index for member in cluster.configs[index].local_members}
        await wait_until(
            lambda index=index, expected=expected: list_voting_groups(cluster, index) == expected
        )
    await wait_until(lambda: cluster.store.get(FORMAT_KEY))


async def test_init_gives_each_node_one_member_while_the_hosts_suffice(tmp_path):
    hosts = [f"--host=s{index}.test" for index in range(14)]
    assert (await run_vantra("init", tmp_path, "--data-groups=3", *hosts))[0] == 0
    configs = load_configs(tmp_path)
    assert Counter(len(config.local_members) for config in configs) == {1: 12, 0: 2}
    assert {x.address.recovery_port for config in configs for x in config.local_members} == {7403}
    assert (tmp_path / "client/operator.env").read_text().count("https://") == 14


async def test_members_of_one_host_and_an_added_node_get_distinct_ports(tmp_path):
    hosts = ["--host=127.0.0.1"] * 4
    assert (await run_vantra("init", tmp_path, "--data-groups=2", *hosts))[0] == 0
    add_nodes(tmp_path, ["127.0.0.1"], 7400)
    configs = load_configs(tmp_path)
    ports = [config.address.api_port for config in configs]
    ports += [port for x in configs[0].cluster.members for port in msgspec.structs.astuple(x)[-3:]]
    assert len(set(ports)) == len(ports) == 5 + 9 * 3
    assert sorted(len(config.local_members) for config in configs) == [0, 2, 2, 2, 3]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--data-groups=1", "--host=a.test", "--host=b.test"], "3 members needs as many hosts, got 2"),
        (["--data-groups=1", "--etcd-members=2"], "one of (1, 3, 5, 7)"),
        (["--data-groups=1", "--etcd-endpoint=http://127.0.0.1:1"], "cannot be combined"),
        (["--etcd-members=1", "--host=127.0.0.1", "--host=b.test"], "must be a loopback address"),
    ],
)
async def test_init_refuses_an_impossible_layout(tmp_path, options, message):
    exit_code, output = await run_vantra("init", tmp_path, *options)
    assert exit_code == 1 and message in output
    assert not any(tmp_path.iterdir())


async def test_member_with_the_disk_of_another_group_copies_its_own_group(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", 1, [(1, 2, 3), (1, 2, 3)]) as cluster:
        await start_nodes(cluster, 0, 1, 2, 3)
        for index, store in enumerate(cluster.open_groups()):
            await wait_until(lambda index=index, store=store: store.commit([], [Put("test", b"%d" % index)]))
        await cluster.processes[1].stop()
        first, second = (group.data_directory for group in cluster.configs[1].groups)
        first.rename(tmp_path / "first")
        second.rename(first)
        (tmp_path / "first").rename(second)
        await start_nodes(cluster, 1)
        for index, group in enumerate(cluster.configs[1].groups):
            member = cluster.open_store(group.etcd_endpoints[:1])
            assert (await wait_until(lambda member=member: member.get("test"))).value == b"%d" % index
            assert len(list(group.data_directory.glob("retained-*"))) == 1


async def test_group_that_lost_its_disks_is_refused_and_not_read_as_empty(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", 1, [(1,)]) as cluster:
        await start_nodes(cluster, 0, 1)
        await wait_until(lambda: cluster.open_groups()[0].commit([], [Put("test", b"")]))
        await cluster.processes[1].stop()
        copy = cluster.copy_disk(1)
        cluster.replace_disk(1)
        await start_nodes(cluster, 1)
        with pytest.raises(StoreUnavailableError, match="belongs to another cluster"):
            await cluster.open_groups()[0].get("test")
        await cluster.processes[1].stop()
        cluster.replace_disk(1, copy)
        await start_nodes(cluster, 1)
        assert await wait_until(lambda: cluster.open_groups()[0].get("test"))


async def test_empty_control_etcd_is_not_initialized_beside_a_group_with_data(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", 1, [(1,)]) as cluster:
        await start_nodes(cluster, 0, 1)
        await cluster.processes[0].stop()
        shutil.rmtree(cluster.configs[0].data_directory)
        cluster.start_nodes(0)
        await cluster.wait_for_message(0, "data group 0 has data of another history")
        assert await cluster.open_store(cluster.configs[0].etcd_endpoints).get(FORMAT_KEY) is None


async def test_node_with_another_number_of_groups_refuses_to_run(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", 1, [(0,)]) as cluster:
        await start_nodes(cluster, 0)
        await cluster.processes[0].stop()
        path = cluster.configs[0].directory / CONFIG_FILE
        settings = json.loads(path.read_text())
        del settings["cluster"]["data_groups"]
        path.write_text(json.dumps(settings))
        exit_code, output = await run_vantra("node", cluster.configs[0].directory, "--workers=0")
        assert exit_code == 1 and "the store has 1 data groups, and node.json has 0" in output


async def test_status_metrics_and_readiness_show_a_group_without_a_quorum(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", 1, [(0,), (0, 1, 2)]) as cluster:
        cluster.start_nodes(0, worker_count=1)
        await start_nodes(cluster, 1, 2)
        client = open_client(cluster, 0)

        async def wait_for_groups(*expected):
            def list_states(status):
                return tuple((x["is_available"], x["voting_member_count"]) for x in status["data_groups"])

            await wait_for_response(client, "/v1/status", lambda status: list_states(status) == expected)

        await wait_for_groups((True, 1), (True, 3))
        await cluster.kill_nodes(1)
        await wait_for_groups((True, 1), (True, 2))
        await wait_for_response(client, "/readyz")
        await cluster.kill_nodes(2)
        await wait_for_groups((True, 1), (False, 0))
        metrics = b"".join([chunk async for chunk in client.stream_body("/metrics")]).decode()
        assert 'vantra_data_group_available{group="1"} 0.0' in metrics and "vantra_quorum 1.0" in metrics
        await wait_for_response(client, "/readyz")  # The node still delivers stops.
        await cluster.kill_nodes(0)
        cluster.start_nodes(0, worker_count=1)
        await wait_for_groups((True, 1), (False, 0))
        with pytest.raises(ApiError, match="member of data group 1"):  # It may lack the group's last writes.
            await client.get("/readyz")
