"""Real `vantra node` processes on loopback, without API workers by default."""

import asyncio
import secrets
import shutil
import sys
from contextlib import AsyncExitStack, asynccontextmanager, suppress

import psutil

from vantra.cluster.children import create_member_process
from vantra.cluster.config import ClusterConfig
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.binary import locate_etcd
from vantra.cluster.etcd.member_disk import MemberDisk
from vantra.cluster.initialization import initialize_cluster
from vantra.cluster.local import allocate_addresses, allocate_group
from vantra.cluster.process import ManagedProcess
from vantra.store.etcd import EtcdStore
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Put, StoreUnavailableError

TIMEOUT_SECONDS = 120
VOTING_MESSAGE = "up to date and voting"


async def wait_until(condition):
    """Poll `condition`, which may be asynchronous, and return its first true result."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            with suppress(StoreUnavailableError):
                result = condition()
                if result := await result if asyncio.iscoroutine(result) else result:
                    return result
            await asyncio.sleep(0.05)


def has_exited(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


class NodeCluster:
    def __init__(self, configs, resources):
        self.configs = configs
        self.resources = resources
        self.processes = {}
        self.acknowledged = {}  # Revision by key.
        gateway = EtcdGateway(configs[0].create_etcd_context())
        self.clients = [MemberClient(gateway, config.etcd_endpoints[0]) for config in configs]
        self.store = self.open_store(configs[0].etcd_endpoints)
        resources.push_async_callback(gateway.close)

    def open_store(self, endpoints):
        store = EtcdStore(endpoints, self.configs[0].create_etcd_context())
        self.resources.push_async_callback(store.close)
        return store

    def open_groups(self):
        stores = self.configs[0].open_group_stores(self.open_store(self.configs[0].etcd_endpoints))
        for store in stores:
            self.resources.push_async_callback(store.close)
        return stores

    def start_nodes(self, *indices, options=(), worker_count=0):
        for index in indices:
            config = self.configs[index]
            command = [sys.executable, "-m", "vantra", "node", config.directory, f"--workers={worker_count}"]
            log_path = config.directory / f"run-{len(list(config.directory.glob('*.log'))):03}.log"
            self.processes[index] = ManagedProcess(config.name, [*command, *options], log_path=log_path)
            self.processes[index].start()

    def start_member(self, index, **extra_options):
        """Start etcd without a supervisor. Its bootstrap token is `cluster.id`, as in release 0.3.0."""
        config = self.configs[index]
        self.processes[index] = create_member_process(
            config,
            locate_etcd(),
            self.get_current_copy(index),
            extra_options=extra_options,
            log_path=config.directory / "etcd.log",
        )
        self.processes[index].start()

    def get_current_copy(self, index):
        return MemberDisk(self.configs[index]).get_current_copy()

    async def kill_nodes(self, *indices):
        processes = [self.processes[index] for index in indices]
        children = [
            child for process in processes if process.pid for child in psutil.Process(process.pid).children()
        ]
        for process in processes:
            process.kill()
        await wait_until(lambda: all(map(has_exited, children)))

    def read_log(self, index):
        return self.processes[index].log_path.read_text()

    async def wait_for_message(self, index, message):
        await wait_until(lambda: message in self.read_log(index))

    async def wait_for_voters(self, *indices):
        for index in indices:
            await self.wait_for_message(index, VOTING_MESSAGE)
            await wait_until(self.clients[index].has_quorum)

    def has_member_process(self, index):
        return bool(psutil.Process(self.processes[index].pid).children())

    def copy_disk(self, index):
        config = self.configs[index]
        return shutil.copytree(config.data_directory, config.directory / f"copy-{secrets.token_hex(4)}")

    def replace_disk(self, index, copy=None):
        shutil.rmtree(self.configs[index].data_directory)
        if copy:
            copy.rename(self.configs[index].data_directory)
        else:
            self.configs[index].data_directory.mkdir()

    async def write_keys(self, count=5):
        for _ in range(count):
            key = f"test/{len(self.acknowledged):06}"
            self.acknowledged[key] = await wait_until(lambda key=key: self.store.commit([], [Put(key, b"")]))

    async def check_acknowledged_keys(self, *indices):
        acknowledged = dict(self.acknowledged)
        for index in indices:
            store = self.open_store(self.configs[index].etcd_endpoints[:1])
            page = await wait_until(lambda store=store: store.get_range("test/"))
            await store.close()
            revisions = {entry.key: entry.revision for entry in page.entries}
            # A repeated write with an unknown outcome can commit after its acknowledged repetition.
            lost = [key for key, revision in acknowledged.items() if revisions.get(key, 0) < revision]
            assert not lost


@asynccontextmanager
async def create_node_cluster(directory, node_count=3, group_layout=(), **settings):
    """`group_layout` has each data group's node indexes. The control etcd has the first `node_count`."""
    async with AsyncExitStack() as resources:
        nodes = allocate_addresses(max([node_count, *(max(x) + 1 for x in group_layout)]), resources)
        if group_layout:
            settings["data_groups"] = tuple(
                allocate_group([nodes[x] for x in y], resources) for y in group_layout
            )
        cluster_config = ClusterConfig(id=secrets.token_hex(8), nodes=nodes[:node_count], **settings)
        configs = initialize_cluster(directory, cluster_config, other_nodes=nodes[node_count:])
        cluster = NodeCluster(configs, resources)
        try:
            yield cluster
        finally:
            await cluster.kill_nodes(*cluster.processes)
            for index in cluster.processes:
                print(f"node-{index}:\n{cluster.read_log(index)[-3000:]}", file=sys.stderr)
            for config in configs:
                for member in config.local_members:
                    MemberDisk(member).shutdown_record_path.unlink(missing_ok=True)
                shutil.rmtree(config.data_directory, ignore_errors=True)


async def run_vantra(*arguments):
    """Return the exit code and the combined output."""
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "vantra", *arguments),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    output, _ = await process.communicate()
    return process.returncode, output.decode()
