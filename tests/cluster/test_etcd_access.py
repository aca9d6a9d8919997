"""An existing etcd that refuses a node is not reported as a lost quorum."""

import ssl
from contextlib import AsyncExitStack

import aiohttp
import pytest

from tests.cluster.harness import create_node_cluster, wait_until
from vantra.api.credentials import Role, issue_credential
from vantra.cluster.config import ExternalEtcd
from vantra.cluster.local import LocalCluster
from vantra.store import etcd as etcd_module
from vantra.store.etcd import EtcdStore
from vantra.store.etcd_gateway import EtcdGateway, HeaderReply
from vantra.store.interface import StoreAccessError


@pytest.fixture
async def etcd_config(tmp_path):
    async with LocalCluster(tmp_path / "etcd", node_count=1, worker_count=0) as etcd:
        yield etcd.configs[0]


async def enable_authentication(config):
    gateway = EtcdGateway(config.create_etcd_context())
    for method, request in {
        "auth/user/add": {"name": "root", "password": "test"},
        "auth/role/add": {"name": "root"},
        "auth/user/grant": {"user": "root", "role": "root"},
        "auth/enable": {},
    }.items():
        await gateway.send_request(config.etcd_endpoints[0], method, request, HeaderReply, 20)
    await gateway.close()


@pytest.mark.parametrize("trusts_server", [False, True], ids=["unknown-server", "no-client-certificate"])
async def test_refused_certificate_is_an_access_error(etcd_config, monkeypatch, trusts_server):
    monkeypatch.setattr(etcd_module, "FAILOVER_TIMEOUT_SECONDS", 1.0)
    context = ssl.create_default_context(cafile=etcd_config.tls.ca_file if trusts_server else None)
    store = EtcdStore(etcd_config.etcd_endpoints, context)
    try:
        with pytest.raises(StoreAccessError, match=r"authentication with etcd failed: TLS .* certificate"):
            await store.get("a")
    finally:
        await store.close()


async def test_node_reports_that_etcd_has_enabled_authentication(etcd_config, tmp_path):
    async with AsyncExitStack() as resources:
        external = ExternalEtcd(etcd_config.etcd_endpoints, etcd_config.tls)
        cluster = await resources.enter_async_context(
            create_node_cluster(tmp_path / "nodes", node_count=1, external_etcd=external)
        )
        config = cluster.configs[0]
        credential = issue_credential(config.read_signing_key(), Role.OPERATOR, "test")
        session = await resources.enter_async_context(
            aiohttp.ClientSession(
                config.cluster.format_api_url(config.address),
                headers={"Authorization": f"Bearer {credential}"},
            )
        )

        async def has_answer(path, status, text=""):
            async with session.get(path) as response:
                return response.status == status and text in await response.text()

        cluster.start_nodes(0, worker_count=1)
        await cluster.wait_for_message(0, "Listening")
        await wait_until(lambda: has_answer("/readyz", 200))
        await enable_authentication(etcd_config)
        await cluster.wait_for_message(0, "has_quorum=False")
        assert "Authentication with etcd failed" in cluster.read_log(0)
        assert await has_answer("/readyz", 503, "authentication with etcd failed")
        for path in ("/v1/status", "/v1/stops"):
            assert await has_answer(path, 503, "user authentication")
