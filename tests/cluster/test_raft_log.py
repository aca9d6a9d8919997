"""The log reader agrees with the installed etcd."""

from tests.cluster.harness import wait_until
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.raft_log import read_log_state
from vantra.cluster.local import LocalCluster
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Put


async def test_position_across_segments_and_torn_write(tmp_path):
    assert read_log_state(tmp_path) is None
    async with LocalCluster(tmp_path, node_count=1, worker_count=0) as cluster:
        config, store = cluster.configs[0], cluster.open_store()
        directory = config.data_directory / "etcd-0"
        gateway = EtcdGateway(config.create_etcd_context())
        while len(list(directory.glob("member/wal/*.wal"))) < 2:
            await wait_until(lambda: store.commit([], [Put("a", bytes(1_400_000))]))
        index = (await wait_until(MemberClient(gateway, config.etcd_endpoints[0]).get_status)).raft_index
        await gateway.close()
        state = read_log_state(directory)  # The second segment has no entry yet.
        assert state.position.index == index
        await wait_until(lambda: store.commit([], [Put("a", b"\xaa" * 8192)]))
    assert read_log_state(directory).position.index > index

    segment = max(directory.glob("member/wal/*.wal"))
    with segment.open("r+b") as file:
        file.seek(4096)
        file.write(bytes(512))
    assert read_log_state(directory).position == state.position
