"""A node with an unreadable file in its data directory copies the others' data (O2)."""

import pytest

from tests.cluster.harness import create_node_cluster
from vantra.cluster.disaster_recovery import STAGED_DIGESTS_FILE, read_staged_key_digests
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.member_disk import MemberDisk

ALL = (0, 1, 2)


@pytest.mark.parametrize(
    ("pattern", "killed_indices"), [("snap/db", (2,)), ("snap/db", ALL), ("wal/*.wal", (2,))]
)
async def test_node_with_unreadable_etcd_file_recovers(tmp_path, pattern, killed_indices):
    async with create_node_cluster(tmp_path) as cluster:
        cluster.start_nodes(*ALL)
        await cluster.wait_for_voters(*ALL)
        await cluster.write_keys()
        await cluster.kill_nodes(*killed_indices)
        (path,) = (cluster.get_current_copy(2) / "member").glob(pattern)
        path.unlink()
        path.mkdir()  # Unlike a mode of 000, this also fails the reads of root.
        cluster.start_nodes(*killed_indices)
        await cluster.wait_for_voters(*ALL)
        await cluster.check_acknowledged_keys(*ALL)
        assert len(list(cluster.configs[2].data_directory.glob("retained-*"))) == 1


async def test_node_with_zeroed_bootstrap_token_recovers(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        cluster.start_nodes(*ALL)
        await cluster.wait_for_voters(*ALL)
        await cluster.write_keys()
        await cluster.kill_nodes(2)
        (cluster.configs[2].data_directory / "bootstrap-token").write_bytes(bytes(32))
        cluster.start_nodes(2)
        await cluster.wait_for_voters(*ALL)
        await cluster.check_acknowledged_keys(*ALL)


async def test_node_with_damaged_member_file_recovers(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        cluster.start_nodes(*ALL)
        await cluster.wait_for_voters(*ALL)
        await cluster.write_keys()
        await cluster.kill_nodes(2)
        (cluster.configs[2].data_directory / "member").write_bytes(b"\xe5tcd-0")
        cluster.start_nodes(2)
        await cluster.wait_for_voters(*ALL)
        await cluster.check_acknowledged_keys(*ALL)


async def test_damaged_small_files_raise_no_decoding_error(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        config = cluster.configs[0]
        directory = config.data_directory
        for name in ("etcd-2", "etcd-3"):
            (directory / name).mkdir(parents=True)
        for content in (b"", bytes(6), b"\xe5tcd-2", b"etcd/2"):
            (directory / "member").write_bytes(content)
            assert MemberDisk(config).get_current_copy() == directory / "etcd-2"
        (directory / STAGED_DIGESTS_FILE).write_bytes(b"\xe1" * 64 + b" " + b"a" * 64)
        assert read_staged_key_digests(config) == ["a" * 64]
        (config.directory / "signing.key").write_bytes(b"\xe1" * 64)
        with pytest.raises(ClusterError, match=r"signing\.key is damaged"):
            config.read_signing_key()
