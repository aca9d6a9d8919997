"""A cluster of real processes on loopback, for demonstrations and tests."""

import asyncio
import itertools
import secrets
import sys
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Self

import aiohttp
import msgspec

from vantra.api.credentials import Role, issue_credential
from vantra.cluster.children import compile_kernels, create_member_process, create_worker_process
from vantra.cluster.config import ClusterConfig, DataGroup, NodeAddress, NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.binary import locate_etcd
from vantra.cluster.etcd.compaction import compact_periodically
from vantra.cluster.etcd.peer_proxy import PROXIED_HOST, get_proxy_environment, start_peer_proxy
from vantra.cluster.group_setup import bind_groups
from vantra.cluster.initialization import PORTS_PER_NODE, initialize_cluster
from vantra.cluster.process import POLL_SECONDS, ManagedProcess, reserve_port
from vantra.coordinator.membership.election import CoordinatorRole
from vantra.store.etcd import EtcdStore
from vantra.store.format import FORMAT_KEY
from vantra.store.interface import Compare, StoreError

START_TIMEOUT_SECONDS = 120.0
CLIENT_NAME = "client"

# (source name, target name, the target's listening port) -> the loopback port that the source dials.
LinkRouter = Callable[[str, str, int], int]


class LocalCoordinator:
    """The worker processes of one node."""

    def __init__(self, name: str, workers: list[ManagedProcess]) -> None:
        self.name = name
        self.workers = workers

    def start(self) -> None:
        for worker in self.workers:
            worker.start()

    def pause(self) -> None:
        for worker in self.workers:
            worker.pause()

    def resume(self) -> None:
        for worker in self.workers:
            worker.resume()

    def kill(self) -> None:
        for worker in self.workers:
            worker.kill()


class LocalCluster:
    """An asynchronous context manager; `directory` must be empty or absent.

    `route_link` is called once for each directed link, between coordinators (`node-0`), members
    (`node-0.etcd`) and `CLIENT_NAME`. With `worker_count` 0, only etcd runs. A killed process stays down
    until its `start` is called. A member restarts on its disk as it is: recovery from a replaced disk
    needs `vantra node`. With `has_planners`, each node also has a planner process, as on 4 cores or more.
    Each of the `data_group_count` groups has a member on every node, whose links are not routed.
    """

    def __init__(
        self,
        directory: Path,
        *,
        speed: float = 1.0,
        node_count: int = 3,
        worker_count: int = 1,
        has_planners: bool = False,
        data_group_count: int = 0,
        route_link: LinkRouter | None = None,
    ) -> None:
        self.directory = directory
        self.configs: list[NodeConfig] = []
        self.members: list[ManagedProcess] = []
        self.group_members: list[list[ManagedProcess]] = []  # By group, then by node.
        self.coordinators: list[LocalCoordinator] = []
        self.endpoints: list[str] = []  # Through `route_link`.
        self.direct_endpoints: list[str] = []
        self.signing_key = ""
        self.operator_credential = ""
        self._speed = speed
        self._node_count = node_count
        self._worker_count = worker_count
        self._data_group_count = data_group_count
        self._roles = [CoordinatorRole.SERVER if has_planners else CoordinatorRole.COMBINED] * worker_count
        self._roles += [CoordinatorRole.PLANNER] * has_planners
        self._route_link = route_link
        self._are_groups_bound = False
        self._resources = AsyncExitStack()

    @property
    def processes(self) -> list[ManagedProcess]:
        workers = (worker for node in self.coordinators for worker in node.workers)
        return [*workers, *self.members, *itertools.chain(*self.group_members)]

    def issue_credential(self, role: Role, subject: str) -> str:
        return issue_credential(self.signing_key, role, subject)

    def open_store(self, node_index: int = 0) -> EtcdStore:
        """Return a store that prefers the given member and is closed with the cluster."""
        store = self.configs[node_index].open_store()
        self._resources.push_async_callback(store.close)
        return store

    def open_group_stores(self, node_index: int = 0) -> list[EtcdStore]:
        """Return the data groups' stores, which are closed with the cluster."""
        stores = self.configs[node_index].open_group_stores(self.open_store(node_index))
        for store in stores:
            self._resources.push_async_callback(store.close)
        return stores

    async def __aenter__(self) -> Self:
        try:
            await self._create_processes()
            for member in itertools.chain(self.members, *self.group_members):
                member.start()
            if self._worker_count * self._node_count > 1:
                await compile_kernels(self.directory / "compilation.log")
            for coordinator in self.coordinators:
                coordinator.start()
            await self.wait_until_ready()
            for config in self.configs[0].local_members:
                compaction = asyncio.create_task(compact_periodically(config))
                self._resources.push_async_callback(asyncio.wait, [compaction])
                self._resources.callback(compaction.cancel)
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        # Acknowledged writes are already synchronized, and etcd's graceful exit waits for its peers.
        for process in self.processes:
            process.kill()
        await self._resources.aclose()

    async def wait_until_ready(self) -> None:
        """Wait until etcd has a quorum and every node answers; raise `ClusterError` if a process exits."""
        store = self.configs[0].open_store()
        try:
            async with asyncio.timeout(START_TIMEOUT_SECONDS), aiohttp.ClientSession() as session:
                while True:
                    self._check_processes()
                    with suppress(StoreError, aiohttp.ClientError):
                        await store.get("ready")
                        if not self._are_groups_bound:
                            await bind_groups(self.configs[0], store, Compare(FORMAT_KEY, 0))
                            self._are_groups_bound = True
                        for endpoint in self.direct_endpoints if self._worker_count else ():
                            async with session.get(f"{endpoint}/readyz") as response:
                                response.raise_for_status()
                        return
                    await asyncio.sleep(POLL_SECONDS)
        except TimeoutError:
            raise ClusterError(
                f"start-up exceeded {START_TIMEOUT_SECONDS:g} s; see the logs in {self.directory}"
            ) from None
        finally:
            await store.close()

    def _check_processes(self) -> None:
        for process in self.processes:
            if not process.is_running and process.log_path:
                log = process.log_path.read_text(errors="replace")[-2000:]
                raise ClusterError(f"{process.name} exited with code {process.exit_code}:\n{log}")

    async def _create_processes(self) -> None:
        executable = await asyncio.to_thread(locate_etcd)
        nodes = allocate_addresses(self._node_count, self._resources)
        groups = tuple(allocate_group(nodes, self._resources) for _ in range(self._data_group_count))
        cluster = ClusterConfig(
            id=secrets.token_hex(8), nodes=nodes, speed=self._speed, data_groups=groups or msgspec.UNSET
        )
        self.configs = initialize_cluster(self.directory, cluster, host_aliases=[PROXIED_HOST])
        self.signing_key = self.configs[0].read_signing_key()
        self.operator_credential = self.issue_credential(Role.OPERATOR, "operator")
        self.endpoints = [self._route_api_url(CLIENT_NAME, node) for node in nodes]
        self.direct_endpoints = [cluster.format_api_url(node) for node in nodes]
        for config in self.configs:
            (config.data_directory / "state").mkdir(parents=True)
            self.members.append(await self._create_member(config, executable))
            self.coordinators.append(self._create_coordinator(config))
        for index in range(self._data_group_count):
            members = [config.select_group(index) for config in self.configs]
            self.group_members.append(
                [
                    create_member_process(
                        x,
                        executable,
                        x.data_directory / "etcd-0",
                        log_path=x.directory / f"group-{index}.log",
                    )
                    for x in members
                ]
            )

    async def _create_member(self, config: NodeConfig, executable: Path) -> ManagedProcess:
        peer_urls = environment = None
        if self._route_link:
            routes = {
                f"{PROXIED_HOST}:{peer.etcd_peer_port}": (
                    "127.0.0.1",
                    self._route_port(f"{config.name}.etcd", f"{peer.name}.etcd", peer.etcd_peer_port),
                )
                for peer in config.peers
            }
            proxy = await start_peer_proxy(routes)
            self._resources.callback(proxy.close)
            environment = get_proxy_environment(proxy)
            peer_urls = {
                node.name: msgspec.structs.replace(node, host=PROXIED_HOST).etcd_peer_url
                for node in config.cluster.nodes
            }
        return create_member_process(
            config,
            executable,
            config.data_directory / "etcd-0",
            peer_urls=peer_urls,
            extra_environment=environment,
            log_path=config.directory / "etcd.log",
        )

    def _create_coordinator(self, config: NodeConfig) -> LocalCoordinator:
        etcd_endpoints = tuple(
            node.format_url(self._route_port(config.name, f"{node.name}.etcd", node.etcd_client_port))
            for node in (config.address, *config.peers)
        )
        peer_urls = tuple(self._route_api_url(config.name, peer) for peer in config.peers)
        workers = [
            create_worker_process(
                config,
                index,
                log_path=config.directory / f"worker-{index}.log",
                etcd_endpoints=etcd_endpoints,
                peer_urls=peer_urls,
                role=role,
            )
            for index, role in enumerate(self._roles)
        ]
        return LocalCoordinator(config.name, workers)

    def _route_api_url(self, source: str, target: NodeAddress) -> str:
        return target.format_url(self._route_port(source, target.name, target.api_port), has_tls=False)

    def _route_port(self, source: str, target: str, port: int) -> int:
        return self._route_link(source, target, port) if self._route_link else port


def allocate_group(nodes: Sequence[NodeAddress], resources: AsyncExitStack) -> DataGroup:
    """Return a group with a member on each of the loopback `nodes`."""
    pairs = zip(nodes, allocate_addresses(len(nodes), resources), strict=True)
    return DataGroup(
        tuple(msgspec.structs.replace(x, name=node.name, api_port=node.api_port) for node, x in pairs)
    )


def allocate_addresses(node_count: int, resources: AsyncExitStack) -> tuple[NodeAddress, ...]:
    """Return loopback addresses. On Linux their ports stay reserved until `resources` is closed."""
    reservations = [resources.enter_context(reserve_port()) for _ in range(node_count * PORTS_PER_NODE)]
    ports = [reservation.getsockname()[1] for reservation in reservations]
    if sys.platform != "linux":
        for reservation in reservations:
            reservation.close()
    return tuple(
        NodeAddress(f"node-{index}", "127.0.0.1", *ports[index::node_count]) for index in range(node_count)
    )
