"""A worker that was paused or cut off during a restore does not serve the earlier history (X4, M1)."""

import asyncio
import time

import psutil
import pytest

from tests.cluster.harness import create_node_cluster, wait_until
from tests.cluster.test_signing_key import wait_for_outcome
from vantra.cluster.backup import load_backup, write_backup
from vantra.cluster.config import ExternalEtcd
from vantra.coordinator.membership.epochs import EPOCH_CHECK_SECONDS, load_epoch_id
from vantra.store.format import FORMAT_KEY, RESTORING
from vantra.store.interface import Delete, Put

RESTART_MESSAGE = "The store was restored while this worker ran"


@pytest.mark.parametrize(
    ("has_new_cluster_id", "resumes_during_load"), [(True, False), (False, False), (True, True)]
)
async def test_worker_restarts_after_a_restore(tmp_path, has_new_cluster_id, resumes_during_load):
    """A new etcd cluster starts below the worker's revision. An existing etcd keeps its id and revision."""
    async with create_node_cluster(tmp_path / "etcd", node_count=1) as etcd:
        etcd.start_member(0)
        external = ExternalEtcd(etcd.configs[0].etcd_endpoints, etcd.configs[0].tls)
        async with create_node_cluster(tmp_path / "nodes", node_count=1, external_etcd=external) as cluster:
            (config,) = cluster.configs
            cluster.start_nodes(0, worker_count=1)
            await wait_for_outcome(config, config.read_signing_key(), "accepted")
            await wait_until(lambda: load_epoch_id(etcd.store))
            await write_backup(etcd.store, tmp_path / "backup")
            await etcd.write_keys(200)
            await asyncio.sleep(2 * EPOCH_CHECK_SECONDS)
            assert RESTART_MESSAGE not in cluster.read_log(0)
            supervisor = psutil.Process(cluster.processes[0].pid)
            processes = [supervisor, *supervisor.children()]
            for process in processes:
                process.suspend()
            if has_new_cluster_id:
                await etcd.kill_nodes(0)
                etcd.replace_disk(0)
                etcd.start_member(0, **{"initial-cluster-token": "restored"})
            store = etcd.open_store(external.endpoints)

            async def restore_store():
                """With `is_private`, the deletion of this key is enough for the load to replace the rest."""
                await store.commit([], [Delete(FORMAT_KEY)])
                await load_backup(store, tmp_path / "backup", time.time() + 1, is_private=True)
                return True

            if resumes_during_load:
                await wait_until(lambda: store.commit([], [Put(FORMAT_KEY, RESTORING)]))
                for process in processes:
                    process.resume()
                await cluster.wait_for_message(0, "The store belongs to another etcd cluster")
                await asyncio.sleep(3 * EPOCH_CHECK_SECONDS)
                assert RESTART_MESSAGE not in cluster.read_log(0)
                await load_backup(store, tmp_path / "backup", time.time() + 1)
            else:
                await wait_until(restore_store)
            for process in processes:
                process.resume()
            await cluster.wait_for_message(0, RESTART_MESSAGE)
            await wait_until(lambda: cluster.read_log(0).count("Listening") == 2)
            await wait_for_outcome(config, config.read_signing_key(), "accepted")
            assert cluster.read_log(0).count(RESTART_MESSAGE) == 1
