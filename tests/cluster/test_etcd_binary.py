"""Locating etcd."""

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from vantra.cluster.config import ClusterConfig, ExternalEtcd
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.admin import check_member_versions
from vantra.cluster.etcd.binary import EtcdNotFoundError, is_supported_version, locate_etcd
from vantra.cluster.initialization import initialize_cluster, parse_addresses


def create_executable(path, version):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o700)
    return path


@pytest.fixture(autouse=True)
def empty_environment(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path / "bin"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.delenv("VANTRA_ETCD", raising=False)


def test_search_order(tmp_path, monkeypatch):
    assert create_executable(tmp_path / "cache/vantra/etcd", "3.4.23") == locate_etcd()
    assert create_executable(tmp_path / "bin/etcd", "3.5.30") == locate_etcd()
    monkeypatch.setenv("VANTRA_ETCD", str(tmp_path / "other"))
    assert create_executable(tmp_path / "other", "3.6.0") == locate_etcd()


def test_error_explains_installation(tmp_path):
    with pytest.raises(EtcdNotFoundError, match=r"not on PATH.*apt-get install etcd-server"):
        locate_etcd()
    create_executable(tmp_path / "bin/etcd", "3.4.16")
    with pytest.raises(EtcdNotFoundError, match=r"unsupported version 3\.4\.16"):
        locate_etcd()


def test_versions_whose_members_diverge_are_refused(tmp_path):
    create_executable(tmp_path / "bin/etcd", "3.5.5")
    with pytest.raises(EtcdNotFoundError, match=r"unsupported version 3\.5\.5"):
        locate_etcd()


async def test_external_member_of_such_a_version_is_refused(tmp_path):
    async def report_status(request):
        return web.json_response({"header": {}, "version": "3.5.2"})

    async with RawTestServer(report_status) as member:
        external = ExternalEtcd((str(member.make_url("")),))
        cluster = ClusterConfig(id="a", nodes=parse_addresses(["localhost"], 7400), external_etcd=external)
        with pytest.raises(ClusterError, match=r"unsupported version 3\.5\.2"):
            await check_member_versions(initialize_cluster(tmp_path, cluster)[0])


def test_version_without_the_repair_of_a_torn_log_is_refused():
    assert [is_supported_version((3, 5, patch)) for patch in (6, 7)] == [False, True]
