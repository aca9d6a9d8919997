"""A host that the configuration no longer has does not stay in etcd's membership."""

import asyncio
import gzip
import json
import shutil
import ssl
from contextlib import asynccontextmanager
from functools import partial
from unittest.mock import AsyncMock, Mock

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from tests.agent.harness import use_virtual_time
from tests.cluster.harness import create_node_cluster, wait_until
from vantra.cluster.backup import write_backup
from vantra.cluster.certificates import KeyPair, issue_node_certificate
from vantra.cluster.config import ExternalEtcd, load_node_config
from vantra.cluster.disaster_recovery import restore_cluster
from vantra.cluster.etcd import host_list
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.history import History
from vantra.cluster.etcd.member import MemberSupervisor
from vantra.cluster.etcd.recovery_rules import MemberState, NodeReport
from vantra.cluster.etcd.reports import ReportExchange
from vantra.cluster.initialization import initialize_cluster
from vantra.cluster.local import allocate_addresses
from vantra.cluster.restored_hosts import HOSTS_KEY
from vantra.coordinator.membership.election import EPOCH_CODEC, EPOCH_KEY
from vantra.leasing.tokens import Epoch
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore


async def list_peer_urls(cluster):
    return {url for member in await wait_until(cluster.clients[0].list_members) for url in member.peer_urls}


def start_copy(cluster, address, worker_count=0, **changes):
    """Start node-2's directory with an empty disk, at `address` and with `changes` to its settings."""
    config = cluster.configs[2]
    directory = shutil.copytree(
        config.directory, config.directory.with_name("old"), ignore=shutil.ignore_patterns("data", "*.log")
    )
    settings = json.loads((directory / "node.json").read_text())
    settings["cluster"]["nodes"][2] = msgspec.to_builtins(replace(address, name=config.name))
    (directory / "node.json").write_text(json.dumps(settings | changes))
    cluster.configs = [*cluster.configs, load_node_config(directory)]
    cluster.start_nodes(3, worker_count=worker_count)


async def test_replaced_host_changes_no_member(cluster):
    expected = await list_peer_urls(cluster)
    start_copy(cluster, *allocate_addresses(1, cluster.resources))
    await wait_until(lambda: any(x in cluster.read_log(3) for x in ("as a learner", "other hosts")))
    assert "other hosts" in cluster.read_log(3)
    assert await list_peer_urls(cluster) == expected


async def test_replaced_host_runs_no_worker(cluster):
    start_copy(cluster, *allocate_addresses(1, cluster.resources), worker_count=1)
    await cluster.wait_for_message(3, "other hosts")
    await wait_until(lambda: any(x in cluster.read_log(3) for x in ("starting 1 workers", "runs no worker")))
    await asyncio.sleep(2)
    assert not cluster.has_member_process(3)


async def test_second_machine_with_the_directory_of_a_running_node_changes_no_member(cluster):
    expected = await wait_until(cluster.clients[0].list_members)
    start_copy(cluster, cluster.configs[2].address, listen_host="127.0.0.2")
    await wait_until(lambda: any(x in cluster.read_log(3) for x in ("as a learner", "another machine")))
    assert "another machine" in cluster.read_log(3)
    assert await wait_until(cluster.clients[0].list_members) == expected


@pytest.mark.parametrize("is_learner", [False, True])
async def test_member_that_a_removed_host_has_added_is_removed(cluster, is_learner):
    expected, (address,) = await list_peer_urls(cluster), allocate_addresses(1, cluster.resources)
    await wait_until(lambda: cluster.clients[0].add_member(address.etcd_peer_url, is_learner=is_learner))

    async def has_expected_members():
        return await list_peer_urls(cluster) == expected

    await wait_until(has_expected_members)


async def test_removed_voter_does_not_confirm_the_hosts_of_another(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        config = cluster.configs[2]
    reports = {
        "node-0": NodeReport(MemberState.VOTING, peer_urls=("other",)),
        "node-1": NodeReport(MemberState.VOTING, peer_urls=host_list.list_peer_urls(config)),
    }
    assert host_list.has_other_hosts(config, reports, "node-0") and host_list.has_other_hosts(
        config, reports, "silent"
    )
    assert not host_list.has_other_hosts(config, reports, "node-1")


def create_caller_context(config, directory, node_name, host):
    files = (config.directory.with_name("authority") / name for name in ("ca.pem", "ca.key"))
    key_pair = issue_node_certificate(KeyPair(*(path.read_bytes() for path in files)), node_name, [host])
    (directory / "caller.pem").write_bytes(key_pair.certificate_pem + key_pair.key_pem)
    context = ssl.create_default_context(cafile=config.tls.ca_file)
    context.load_cert_chain(directory / "caller.pem")
    return context


async def request_state_without_host_check(config, directory, node_name, host, reported_name):
    """Return the state that `config`'s node reports to the holder of a certificate for `host`."""
    context = create_caller_context(config, directory, node_name, host)
    url = f"{config.address.format_url(config.address.recovery_port)}/v1/reports/{reported_name}"
    async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
        return msgspec.json.decode(await response.read(), type=NodeReport).state if response.ok else None


@pytest.mark.parametrize(
    ("node_name", "host", "reported_name", "expected"),
    [
        ("node-2", "current.invalid", "node-0", MemberState.VOTING),
        ("node-2", "current.invalid", "node-1", None),
        ("node-2", "replaced.invalid", "node-0", MemberState.REJOINING),
        ("node-4", "current.invalid", "node-0", MemberState.REJOINING),
        ("node-4", "removed.invalid", "node-3", MemberState.REJOINING),
    ],
)
async def test_removed_host_without_its_own_check_is_told_to_wait(
    tmp_path, node_name, host, reported_name, expected
):
    async with create_node_cluster(tmp_path / "cluster") as cluster:
        config = cluster.configs[0]
        nodes = (*config.cluster.nodes[:2], replace(config.cluster.nodes[2], host="Current.invalid"))
        settings = replace(config.settings, cluster=replace(config.cluster, nodes=nodes))
        async with ReportExchange(replace(config, settings=settings), NodeReport(MemberState.VOTING)):
            state = await request_state_without_host_check(config, tmp_path, node_name, host, reported_name)
    assert state is expected


OWN_URLS, OTHER_URLS = ("kept", "local"), ("kept", "other")


def create_report(epoch_id=0, peer_urls=OTHER_URLS, **fields):
    return NodeReport(peer_urls=peer_urls, history=History(epoch_id=epoch_id), **fields)


@asynccontextmanager
async def start_host_monitor(local_epoch_id=5):
    """Yield a function that sets the peers' reports and the quorum, and returns the local report."""
    nodes = [Mock(etcd_peer_url=url) for url in ("local", "kept")]
    config, client = Mock(address=nodes[0], cluster=Mock(nodes=nodes)), AsyncMock()
    exchange = AsyncMock(local=create_report(local_epoch_id, OWN_URLS))

    async def apply_reports(*reports, has_quorum=False):
        exchange.collect_reports.return_value = {"local": exchange.local} | dict(enumerate(reports))
        client.has_quorum.return_value = has_quorum
        await asyncio.sleep(10)
        return exchange.local

    task = asyncio.create_task(host_list.monitor_host_lists(config, client, exchange))
    yield apply_reports
    assert not task.done()
    task.cancel()


@pytest.mark.parametrize(
    ("report", "has_quorum", "expected"),
    [
        (create_report(6), True, True),  # A removed majority.
        (create_report(has_pending_restore=True), False, True),
        (create_report(4), False, False),  # The peer has started with its outdated directory.
        (create_report(), True, False),
        (create_report(6, ("kept", "local", "new")), False, False),
        (create_report(6, ()), False, False),
    ],
)
@use_virtual_time
async def test_host_that_a_later_list_lacks_stays_outdated(report, has_quorum, expected):
    async with start_host_monitor() as apply_reports:
        await apply_reports(report, has_quorum=has_quorum)
        assert (await apply_reports(None, has_quorum=has_quorum)).is_outdated is expected


@pytest.mark.parametrize(("local_epoch_id", "peer_epoch_id"), [(5, 0), (0, 0), (0, 4)])
@use_virtual_time
async def test_outdated_directory_of_a_peer_ends_no_worker(local_epoch_id, peer_epoch_id):
    async with start_host_monitor(local_epoch_id) as apply_reports:
        assert not (await apply_reports(create_report(peer_epoch_id), None)).is_outdated


@use_virtual_time
async def test_last_report_of_an_unreachable_peer_is_evaluated_again():
    async with start_host_monitor() as apply_reports:
        assert (await apply_reports(create_report(has_pending_restore=True))).is_outdated
        local = await apply_reports(None, has_quorum=True)
        assert not local.is_outdated
        assert (await apply_reports(create_report(6))).is_outdated
        local.history = History(epoch_id=7)
        assert not (await apply_reports(None)).is_outdated


@use_virtual_time
async def test_report_without_an_epoch_keeps_a_removed_host_outdated():
    async with start_host_monitor() as apply_reports:
        await apply_reports(create_report(6), has_quorum=True)
        assert (await apply_reports(create_report(), has_quorum=True)).is_outdated
        assert not (await apply_reports(create_report(0, OWN_URLS), has_quorum=True)).is_outdated


@pytest.mark.parametrize("fields", [{"epoch_id": 6}, {"has_pending_restore": True}])
@use_virtual_time
async def test_node_without_an_epoch_relays_the_state_of_its_own_cluster(fields):
    async with start_host_monitor(0) as apply_reports:
        remaining = await apply_reports(create_report(peer_urls=OWN_URLS, **fields), create_report(4))
    assert not remaining.is_outdated
    async with start_host_monitor() as apply_reports:
        assert (await apply_reports(replace(remaining, peer_urls=OTHER_URLS))).is_outdated


async def test_replaced_host_does_not_initialize_the_store_before_its_restore(tmp_path):
    async with create_node_cluster(tmp_path / "cluster") as cluster:
        pending = NodeReport(has_pending_restore=True)
        async with ReportExchange(cluster.configs[2], pending):
            for index in (0, 1):
                cluster.start_member(index)
            report = NodeReport(MemberState.VOTING, peer_urls=host_list.list_peer_urls(cluster.configs[0]))
            for config in cluster.configs[:2]:
                await cluster.resources.enter_async_context(ReportExchange(config, replace(report)))
            await wait_until(cluster.clients[0].has_quorum)
            start_copy(cluster, *allocate_addresses(1, cluster.resources))
            await cluster.wait_for_message(3, "runs no worker")
            await asyncio.sleep(2)
            assert not (await wait_until(lambda: cluster.store.get_range(""))).entries


async def test_history_of_a_member_has_no_epoch_of_another_cluster(tmp_path):
    """The endpoints of a removed host include a remaining one, whose member is of the restored cluster."""
    async with create_node_cluster(tmp_path) as cluster:
        for index, config in enumerate(cluster.configs[:2]):
            cluster.start_member(
                index, **{"initial-cluster": f"{config.name}={config.address.etcd_peer_url}"}
            )
            store = cluster.open_store(config.etcd_endpoints[:1])
            put = Put(EPOCH_KEY, EPOCH_CODEC.encode(Epoch(5 + index, 0)))
            await wait_until(partial(store.commit, [], [put]))
        supervisor = MemberSupervisor(cluster.configs[0], tmp_path / "etcd", Mock(local=NodeReport()), ())
        assert [(await supervisor._fetch_history(x)).epoch_id for x in cluster.clients[:2]] == [5, 6]


async def test_only_the_replaced_host_of_an_external_etcd_runs_no_worker(tmp_path):
    async with create_node_cluster(tmp_path / "etcd", node_count=1) as etcd:
        etcd.start_member(0)
        external = ExternalEtcd(etcd.configs[0].etcd_endpoints, etcd.configs[0].tls)
        async with create_node_cluster(tmp_path / "first", node_count=2, external_etcd=external) as cluster:

            async def initialize_hosts(name):
                """Return the directory of a new node-1."""
                await asyncio.sleep(1)  # The resolution of a certificate's times.
                address = replace(*allocate_addresses(1, cluster.resources), name="node-1")
                settings = replace(cluster.configs[0].cluster, nodes=(cluster.configs[0].address, address))
                settings = replace(settings, external_etcd=external)
                return initialize_cluster(
                    tmp_path / name, settings, authority_directory=tmp_path / "first/authority"
                )[1]

            successor, added = await initialize_hosts("second"), await initialize_hosts("third")
            await write_backup(MemoryStore(), tmp_path / "backup")
            await wait_until(etcd.clients[0].has_quorum)
            await restore_cluster(successor, tmp_path / "backup", keep_credentials=True)
            cluster.configs = [*cluster.configs, successor, added]
            cluster.start_nodes(0, 1, 2, 3)
            await cluster.wait_for_message(1, "runs no worker")
            for index in (0, 2, 3):
                await cluster.wait_for_message(index, "starting 0 workers")
            await asyncio.sleep(2)
            assert not any("runs no worker" in cluster.read_log(index) for index in (0, 2, 3))
            await write_backup(etcd.store, tmp_path / "later-backup")
            assert HOSTS_KEY.encode() not in gzip.decompress((tmp_path / "later-backup").read_bytes())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="removed_host_serves_external_etcd")
@use_virtual_time
async def test_removed_majority_that_reaches_no_remaining_host_runs_no_worker():
    async with start_host_monitor() as apply_reports:
        assert (await apply_reports(create_report(5, OWN_URLS), None, has_quorum=True)).is_outdated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="removed_host_serves_external_etcd")
async def test_etcd_refuses_the_workers_of_a_removed_host_without_its_own_check(tmp_path):
    """A node of 0.3.0 runs its workers in any case, and they present its certificate."""
    async with create_node_cluster(tmp_path / "cluster", node_count=1) as cluster:
        cluster.start_nodes(0)
        await cluster.wait_for_voters(0)
        context = create_caller_context(cluster.configs[0], tmp_path, "node-1", "removed.invalid")
        gateway = EtcdGateway(context)
        cluster.resources.push_async_callback(gateway.close)
        assert not await MemberClient(gateway, cluster.configs[0].etcd_endpoints[0]).has_quorum()
