"""A signing key that was replaced never returns (X5)."""

import asyncio
import shutil
import time

import pytest

from tests.cluster.harness import create_node_cluster, run_vantra, wait_until
from tests.cluster.test_joined_nodes import add_node, open_client, wait_for_response
from vantra.api.client import ApiClient
from vantra.api.credentials import CredentialError, Role, generate_signing_key, issue_credential
from vantra.api.errors import ApiError
from vantra.api.signing_keys import CLUSTER_DIGEST_KEY, NODE_DIGEST_PREFIX
from vantra.cluster.backup import load_backup, write_backup
from vantra.cluster.children import create_worker_process
from vantra.cluster.config import load_node_config
from vantra.cluster.errors import ClusterError
from vantra.cluster.key_rotation import NodeKey
from vantra.coordinator.membership.election import HEARTBEAT_CODEC, NODE_PREFIX
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore
from vantra.store.mirror import load_readable


async def wait_for_outcome(config, signing_key, expected):
    """Wait until a request with a credential of `signing_key` is "accepted", or fails with that text."""
    credential = issue_credential(signing_key, Role.OPERATOR, "test")

    async def has_outcome():
        async with ApiClient(config.cluster.format_api_url(config.address), credential) as client:
            try:
                await client.get("/v1/audit")
            except ApiError as error:
                return expected in str(error)
        return expected == "accepted"

    await wait_until(has_outcome)


async def test_key_is_retired_once_a_majority_has_replaced_it(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        last = cluster.configs[2]
        leaked_key, new_key = last.read_signing_key(), generate_signing_key()
        cluster.start_nodes(0, 1)
        cluster.start_nodes(2, worker_count=1)
        for index in (0, 1):
            await wait_for_outcome(last, leaked_key, "accepted")
            await cluster.wait_for_message(index, "the cluster uses this node's signing key")
            await cluster.processes[index].stop()
            (cluster.configs[index].directory / "signing.key").write_text(new_key)
            cluster.start_nodes(index)
            await cluster.wait_for_voters(index)
        await cluster.wait_for_message(1, "the cluster uses this node's signing key")
        await wait_for_outcome(last, leaked_key, "accepted")  # The restarts cause no outage.

        await cluster.processes[2].stop()
        cluster.start_nodes(2)
        await wait_until(lambda: cluster.processes[2].exit_code == 1)
        assert "signing.key was retired" in cluster.read_log(2)
        (last.directory / "signing.key").write_text(new_key)
        cluster.start_nodes(2, worker_count=1)
        await wait_for_outcome(last, new_key, "accepted")


@pytest.mark.parametrize("event", ["renewal", "empty disk"])
async def test_key_that_the_store_never_saw_does_not_return(tmp_path, event):
    """Release 0.3.0 kept no record of a replaced key."""
    async with create_node_cluster(tmp_path / "cluster", node_count=3) as cluster:
        for config in cluster.configs:
            (config.directory / "signing.key").write_text("replaced" * 5)
        cluster.start_nodes(0, 1, 2)
        await cluster.wait_for_message(2, "the cluster uses this node's signing key")
        await cluster.wait_for_voters(0, 1, 2)
        await cluster.processes[2].stop()
        directory, authority = cluster.configs[2].directory, tmp_path / "cluster/authority"
        assert (await run_vantra("init", tmp_path / "renewed", "--authority", authority))[0] == 0
        assert load_node_config(tmp_path / "renewed/node-2").cluster.id == cluster.configs[2].cluster.id
        for name in ["signing.key", *(["node.pem", "node.key"] if event == "renewal" else [])]:
            shutil.copy(tmp_path / "renewed/node-2" / name, directory)
        if event == "empty disk":
            cluster.replace_disk(2)
        cluster.start_nodes(2)
        await wait_until(lambda: cluster.processes[2].exit_code == 1)
        assert "is not the cluster's signing key" in cluster.read_log(2)
        cluster.start_nodes(2, options=["--new-signing-key"])
        await cluster.wait_for_message(2, "replaces the cluster's once a majority")


async def test_rolled_back_node_does_not_bring_its_key_to_a_restored_store(tmp_path):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        (config,), restored_store = cluster.configs, MemoryStore()
        config.data_directory.mkdir(parents=True, exist_ok=True)
        await NodeKey(config, False).register_key(MemoryStore())
        rolled_back_key = NodeKey(config, False)
        (config.directory / "signing.key").write_text(generate_signing_key())
        await NodeKey(config, False).register_key(restored_store)
        with pytest.raises(ClusterError, match="is not the cluster's signing key"):
            await rolled_back_key.check_key(restored_store)
        (config.directory / "signing.key").write_text(generate_signing_key())
        await NodeKey(config, False).check_key(restored_store)


async def test_damaged_key_is_no_replacement(tmp_path):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        (config,) = cluster.configs
        config.data_directory.mkdir(parents=True, exist_ok=True)
        await NodeKey(config, False).register_key(MemoryStore())
        path = config.directory / "signing.key"
        key = path.read_bytes()
        flipped_keys = [(int.from_bytes(key) ^ (1 << x)).to_bytes(len(key)) for x in range(8 * len(key))]
        for content in (bytes(len(key)), key[:8] + bytes(len(key) - 8), *flipped_keys):
            if content.strip() != key.strip():  # The line's end can become other white space.
                path.write_bytes(content)
                with pytest.raises(ClusterError, match="copy it from another node"):
                    NodeKey(config, False)
        path.write_text(f"{generate_signing_key()}\n{generate_signing_key()}\n")  # As openssl wraps it.
        assert NodeKey(config, False).can_replace_key
    with pytest.raises(CredentialError, match="zero byte"):
        issue_credential("\0" * 32, Role.OPERATOR, "test")


async def test_key_of_a_restored_backup_is_refused_once_the_cluster_has_another(tmp_path):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        (config,), store, restored_store = cluster.configs, MemoryStore(), MemoryStore()
        config.data_directory.mkdir(parents=True, exist_ok=True)
        leaked_key = config.read_signing_key()
        await store.commit([], [Put(FORMAT_KEY, FORMAT_VALUE)])
        await NodeKey(config, False).register_key(store)
        await write_backup(store, tmp_path / "backup")
        await load_backup(restored_store, tmp_path / "backup", time.time())
        await NodeKey(config, False).check_key(restored_store)  # A restore may keep the key.
        (config.directory / "signing.key").write_text(generate_signing_key())
        await NodeKey(config, False).register_key(restored_store)
        await NodeKey(config, False).check_key(restored_store)
        (config.directory / "signing.key").write_text(leaked_key)
        with pytest.raises(ClusterError, match="was retired"):
            await NodeKey(config, False).check_key(restored_store)


async def test_node_with_a_retired_key_is_not_serving_so_the_other_is_not_drained(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", node_count=1) as cluster:
        add_node(cluster)
        cluster.start_nodes(0, worker_count=1)
        client, config = open_client(cluster, 0), cluster.configs[1]
        await wait_for_response(client, "/readyz")
        cluster.start_nodes(1)
        await wait_for_response(client, "/v1/nodes", lambda nodes: len(nodes) == 2)
        worker = create_worker_process(
            config, 0, signing_key=generate_signing_key(), log_path=tmp_path / "log"
        )
        cluster.resources.callback(worker.kill)
        worker.start()

        async def list_refusals():
            heartbeats = await load_readable(cluster.store, NODE_PREFIX + config.name, HEARTBEAT_CODEC.decode)
            return [x for x in heartbeats.values() if x.is_refusing]

        await wait_until(list_refusals)
        assert [node["state"] for node in await client.get("/v1/nodes")] == ["serving", "down"]
        with pytest.raises(ApiError, match="no other node"):
            await client.post("/v1/nodes/drain", {"name": "node-0"})


@pytest.mark.xfail(strict=True, reason="replaced_key_is_accepted_again")
async def test_key_that_release_0_3_0_replaced_is_refused_on_a_node_with_current_data(tmp_path):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        (config,), store = cluster.configs, MemoryStore()
        config.data_directory.mkdir(parents=True, exist_ok=True)
        leaked_key = config.read_signing_key()
        (config.directory / "signing.key").write_text(generate_signing_key())
        await NodeKey(config, False).register_key(store)
        (config.directory / "signing.key").write_text(leaked_key)
        with pytest.raises(ClusterError):
            await NodeKey(config, False).check_key(store)


async def test_node_that_started_once_with_a_new_key_restarts_before_a_majority_has_it(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        config, store = cluster.configs[0], MemoryStore()
        config.data_directory.mkdir(exist_ok=True)
        await store.commit([], [Put(CLUSTER_DIGEST_KEY, b"of the other nodes")])
        with pytest.raises(ClusterError, match="--new-signing-key"):
            await NodeKey(config, False).check_key(store)
        registration = asyncio.create_task(NodeKey(config, True).register_key(store))
        await wait_until(lambda: store.get(NODE_DIGEST_PREFIX + config.name))
        registration.cancel()
        await NodeKey(config, False).check_key(store)
