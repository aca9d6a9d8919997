"""A host that the configuration no longer has does not stay in etcd's membership."""

import json
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from tests.cluster.harness import wait_until
from vantra.cluster.config import load_node_config
from vantra.cluster.local import allocate_addresses


async def list_peer_urls(cluster):
    return {url for member in await wait_until(cluster.clients[0].list_members) for url in member.peer_urls}


async def test_replaced_host_changes_no_member(cluster):
    expected, config = await list_peer_urls(cluster), cluster.configs[2]
    directory = shutil.copytree(
        config.directory, config.directory.with_name("old"), ignore=shutil.ignore_patterns("data", "*.log")
    )
    settings = json.loads((directory / "node.json").read_text())
    (address,) = allocate_addresses(1, cluster.resources)
    settings["cluster"]["nodes"][2] = msgspec.to_builtins(replace(address, name=config.name))
    (directory / "node.json").write_text(json.dumps(settings))
    cluster.configs = [*cluster.configs, load_node_config(directory)]
    cluster.start_nodes(3)
    await wait_until(lambda: any(x in cluster.read_log(3) for x in ("as a learner", "other hosts")))
    assert "other hosts" in cluster.read_log(3)
    assert await list_peer_urls(cluster) == expected


@pytest.mark.parametrize("is_learner", [False, True])
async def test_member_that_a_removed_host_has_added_is_removed(cluster, is_learner):
    expected, (address,) = await list_peer_urls(cluster), allocate_addresses(1, cluster.resources)
    await wait_until(lambda: cluster.clients[0].add_member(address.etcd_peer_url, is_learner=is_learner))

    async def has_expected_members():
        return await list_peer_urls(cluster) == expected

    await wait_until(has_expected_members)
