"""`vantra init` and `vantra node` as an operator uses them."""

import json
import socket
import ssl
import subprocess
import sys
from contextlib import AsyncExitStack, suppress

import aiohttp
import psutil
import pytest
from typer.testing import CliRunner

from tests.cluster.harness import create_node_cluster, has_exited, run_vantra, wait_until
from vantra.api.credentials import Role, verify_credential
from vantra.cli.errors import CommandError
from vantra.cli.main import create_app
from vantra.cluster.config import ExternalEtcd, load_node_config
from vantra.cluster.local import LocalCluster
from vantra.store.format import FORMAT_KEY, RESTORING
from vantra.store.interface import Put


def run_init(*arguments):
    return CliRunner().invoke(create_app(), ["init", *map(str, arguments)], catch_exceptions=False)


def test_init_writes_private_files_and_credentials(tmp_path):
    loop = {"id": "loop-1", "kind": "k", "resources": ["r"], "channels": [{"id": "c"}]}
    fleet_path = tmp_path / "fleet.json"
    fleet_path.write_text(json.dumps({"resources": [{"id": "r", "kind": "k"}], "loops": [loop]}))
    directory = tmp_path / "cluster"
    run_init(
        directory, "--host=a.example", "--host=a.example", "--host=[2001:db8::1]:90", "--fleet", fleet_path
    )
    config = load_node_config(directory / "node-1")
    endpoints = "https://a.example:7400,https://a.example:7404,https://[2001:db8::1]:90"
    assert endpoints in (directory / "client/operator.env").read_text()
    assert all(path.stat().st_mode & 0o077 == 0 for path in directory.rglob("*"))
    for role in (Role.READER, Role.OPERATOR):
        credential = (directory / f"client/{role}.credential").read_text().strip()
        assert verify_credential(config.read_signing_key(), credential).role is role
    credential = json.loads((directory / "client/loop-credentials.json").read_text())["loop-1"]
    assert verify_credential(config.read_signing_key(), credential).subject == "loop-1"

    with pytest.raises(CommandError, match="is not empty"):
        run_init(directory)
    run_init(tmp_path / "second", "--authority", directory / "authority")
    for name in ("ca.pem", "signing.key"):
        assert (tmp_path / "second/node-0" / name).read_bytes() == (config.directory / name).read_bytes()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--host=a", "--host=b"], "number of hosts .* got 2"),
        (["--host=https://a"], "got 'https://a'"),
        (["--host=0.0.0.0"], "got '0.0.0.0'"),
        (["--host=a:1", "--host=a:3", "--host=b"], "'a:3' needs ports 3 to 6"),
        (["--port=65535"], "ports 65535 to 65538"),
        (["--speed=nan"], "speed .* got nan"),
        (["--etcd-endpoint=http://etcd.example:2379"], "needs https"),
        (["--etcd-endpoint=localhost:2379"], "http or https URL"),
        (["--etcd-ca-file=a"], "need each other"),
    ],
)
def test_init_refuses_invalid_option(tmp_path, options, message):
    with pytest.raises(CommandError, match=message):
        run_init(tmp_path / "cluster", *options)
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize("option", ["--host", "--etcd-endpoint", "--alertmanager-url"])
@pytest.mark.parametrize(
    "url", ["htps://user:hunter2@a", "user:hunter2@a", "http://u:hunter2/x@[a", "a?k=hunter2"]
)
def test_init_does_not_print_the_password_of_a_url(tmp_path, option, url):
    with pytest.raises(CommandError) as error:
        run_init(tmp_path / "cluster", option, url)
    assert "hunter2" not in str(error.value)


def test_alertmanager_settings_reach_each_node_and_are_absent_by_default(tmp_path):
    run_init(tmp_path / "plain")
    assert "alertmanager" not in (tmp_path / "plain/node-0/node.json").read_text()
    run_init(tmp_path / "cluster", "--alertmanager-url=http://localhost:9093")
    settings = load_node_config(tmp_path / "cluster/node-1").alertmanager
    assert (settings.urls, settings.web_url) == (("http://localhost:9093",), "http://127.0.0.1:7404")


async def fetch_status(url, context=True):
    with suppress(aiohttp.ClientError):
        async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
            return response.status


async def test_node_restarts_children_and_requires_node_certificates(tmp_path):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        config = cluster.configs[0]
        address = config.address

        async def is_ready():
            return await fetch_status(f"{config.cluster.format_api_url(address)}/readyz") == 200

        cluster.start_nodes(0, worker_count=1)
        await wait_until(is_ready)
        await cluster.write_keys()
        for port in (address.etcd_client_port, address.etcd_peer_port, address.recovery_port):
            url = address.format_url(port)
            assert await fetch_status(url, config.create_etcd_context()) == 404
            assert await fetch_status(url, ssl.create_default_context(cafile=config.tls.ca_file)) is None
        exit_code, output = await run_vantra("node", config.directory)
        assert exit_code == 1 and "is in use" in output

        supervisor = psutil.Process(cluster.processes[0].pid)
        for child in supervisor.children():
            child.kill()
        await cluster.wait_for_message(0, "worker node-0.0 exited")
        await wait_until(is_ready)
        await cluster.check_acknowledged_keys(0)

        children = supervisor.children()
        next(child for child in children if child.name() == "etcd").suspend()
        supervisor.kill()
        await wait_until(lambda: all(map(has_exited, children)))


async def test_node_serves_but_is_not_ready_until_its_member_has_caught_up(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        config = cluster.configs[0]
        url = config.cluster.format_api_url(config.address)

        async def has_readiness(text):
            with suppress(aiohttp.ClientError):
                async with aiohttp.ClientSession() as session, session.get(f"{url}/readyz") as response:
                    return text in await response.text()

        cluster.start_nodes(0, worker_count=1)
        cluster.start_nodes(1, 2)
        await cluster.wait_for_voters(0, 1, 2)
        [member] = [x for x in psutil.Process(cluster.processes[0].pid).children() if x.name() == "etcd"]
        member.suspend()
        await wait_until(lambda: has_readiness("etcd member is down or catching up"))
        member.resume()
        await wait_until(lambda: has_readiness('"is_ready":true'))


@pytest.mark.parametrize("name", ["api_port", "etcd_peer_port"])
async def test_node_exits_if_a_port_is_in_use(tmp_path, name):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        config = cluster.configs[0]
        port = getattr(config.address, name)
        with socket.create_server(("127.0.0.1", port), reuse_port=True):
            exit_code, output = await run_vantra("node", config.directory, "--workers=1")
        assert exit_code == 1 and f"{name} is {port}" in output


async def test_node_uses_existing_etcd(tmp_path):
    async with AsyncExitStack() as resources:
        etcd = await resources.enter_async_context(LocalCluster(tmp_path / "a", node_count=1, worker_count=0))
        external = ExternalEtcd(etcd.configs[0].etcd_endpoints, etcd.configs[0].tls)
        cluster = await resources.enter_async_context(
            create_node_cluster(tmp_path / "b", node_count=2, external_etcd=external)
        )
        directory = cluster.configs[0].directory
        cluster.start_nodes(0)
        await cluster.wait_for_message(0, "starting 0 workers")
        assert not cluster.has_member_process(0)
        await cluster.write_keys()
        assert (await run_vantra("backup", directory, tmp_path / "backup"))[0] == 0
        await cluster.processes[0].stop()
        for value, message in ((b"4", "the store has format b'4'"), (RESTORING, "incomplete restore")):
            await cluster.store.commit([], [Put(FORMAT_KEY, value)])
            exit_code, output = await run_vantra("node", directory, "--workers=0")
            assert exit_code == 1 and message in output
        assert (await run_vantra("restore", "--credentials=keep", directory, tmp_path / "backup"))[0] == 0
        await cluster.check_acknowledged_keys(0)


def test_supervisor_imports_no_numerical_library():
    """They would delay etcd and the workers by a second at each start."""
    code = "import sys, vantra.cluster.node; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
