"""A scenario's plant, tuners, coordinators and store in virtual time, and the operator's requests."""

import asyncio
import math
import random
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import msgspec

from vantra.cluster.cores import count_cores
from vantra.coordinator.node import Coordinator
from vantra.coordinator.safety.restore import start_new_epoch
from vantra.coordinator.timing import CoordinatorTiming
from vantra.protocol.sweeps import SCHEDULE_ACTOR, ConflictError, Sweep
from vantra.protocol.verdicts import DAY_SECONDS
from vantra.protocol.views import VerdictRow
from vantra.simulation.plant import Plant
from vantra.simulation.run_record import ActuationRow, WaitRow
from vantra.simulation.scenario import FaultKind, FaultTarget, Scenario
from vantra.simulation.scripted_detector import ScriptedDetector
from vantra.simulation.virtual.analysis_pool import MAX_CHILD_COUNT, AnalysisPool
from vantra.simulation.virtual.analysis_process import VirtualAnalysisProcess
from vantra.simulation.virtual.event_loop import MAX_SILENT_SECONDS, SimulationError, VirtualEventLoop
from vantra.simulation.virtual.host import Host
from vantra.simulation.virtual.loop_host import LoopHost
from vantra.simulation.virtual.network import ANY_HOST, Network
from vantra.simulation.virtual.node_host import SIMULATED_TIMING, NodeHost
from vantra.simulation.virtual.snapshot import StoreSnapshot, restore_snapshot
from vantra.simulation.virtual.store import StoreCluster
from vantra.store.interface import StoreError, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.screening import has_pending_screens
from vantra.store.sweeps import CONTROL_CODEC, CONTROL_KEY

Result = TypeVar("Result")
Request = Callable[[Coordinator], Coroutine[Any, Any, Result]]

FIRST_UNIX_TIME = 1_767_571_200.0  # Monday 2026-01-05 00:00 UTC.
STARTUP_TIMEOUT_SECONDS = 600.0
REQUEST_TIMEOUT_SECONDS = 6 * 3600.0
POLL_SECONDS = 300.0


class Deployment:
    """Implements `FaultTargets`. Its coroutines run in `event_loop.run_main`."""

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        *,
        previous: StoreSnapshot | None = None,
        node_count: int = 3,
        group_count: int = 0,
        timing: CoordinatorTiming = SIMULATED_TIMING,
        uses_scripted_detector: bool = False,
        batches_reads: bool = False,
    ) -> None:
        self.scenario = scenario
        self.event_loop = VirtualEventLoop()
        self.actuations: list[ActuationRow] = []
        self.waits: list[WaitRow] = []
        self.plant = Plant(
            scenario, seed, history_seconds=MAX_SILENT_SECONDS, on_actuation=self.actuations.append
        )
        self.network = Network(self.event_loop, seed)
        self.store = StoreCluster(self.network, MemoryStore(), node_count, seed)
        self.store.add_groups(group_count, seed)
        self._previous = previous
        self._unix_offset = _find_next_run_time(previous) if previous else FIRST_UNIX_TIME
        self._rng = random.Random(f"{seed}/operator")
        self.nodes = [NodeHost(self.store, i, seed, self._unix_offset, timing) for i in range(node_count)]
        for node in self.nodes:
            node.cluster_nodes = {x.id: x for x in self.nodes}
        self._seed = seed
        self._batches_reads = batches_reads
        self._definitions = {loop.id: loop for loop in scenario.fleet.loops}
        self.initial_fleet = scenario.build_initial_fleet()
        self.loops: dict[str, LoopHost] = {}  # Those whose tuners have not ended.
        self.hosts: dict[str, Host] = {
            host.id: host for host in (*self.store.list_all_members(), *self.nodes)
        }
        if reserved_ids := sorted(self.hosts.keys() & self._definitions.keys()):
            raise SimulationError(f"the loop id {reserved_ids[0]!r} is reserved for a simulated node")
        for loop in self.initial_fleet.loops:
            if scenario.plant.unavailable_loops.get(loop.id) != "offline":
                self.create_loop_host(loop.id)
        self._analysis_pool: AnalysisPool | None = None
        detector = ScriptedDetector(scenario.plant).analyze_hold if uses_scripted_detector else None
        if not detector and len(self.initial_fleet.loops) >= VirtualAnalysisProcess.min_loop_count:
            self._analysis_pool = AnalysisPool(min(count_cores(), MAX_CHILD_COUNT))
        for node in self.nodes:
            node.analysis_pool, node.detector = self._analysis_pool, detector

    def close(self) -> None:
        """End the child processes."""
        if self._analysis_pool:
            self._analysis_pool.close()

    async def start_hosts(self) -> None:
        await self.start_cluster()
        await self.start_tuners()

    async def start_cluster(self) -> None:
        """Start the store and the coordinators, and apply the initial fleet."""
        if self._previous:
            await restore_snapshot(self._previous, self.store.data)
            for node, writes in zip(self.nodes, self._previous.node_bundles, strict=False):
                node.item_store.write_bundles(writes)
        for store in (self.store, *self.store.groups):
            self.event_loop.root.start_service(store.run_compaction())
        for host in (*self.store.list_all_members(), *self.nodes):
            host.start_process()
        await self.wait_until(lambda: all(node.is_ready for node in self.nodes), "the coordinators to start")
        await self.retry_request(lambda node: node.fleets.apply_fleet(self.initial_fleet))
        await self.retry_request(self._apply_exclusions)

    async def start_tuners(self) -> None:
        """Return when every agent is connected."""
        for host in self.loops.values():
            self.event_loop.root.schedule_call(self.plant.get_trial_offset(host.id), host.start_process)
        await self.wait_until(
            lambda: all(host.agent and host.agent.is_connected for host in self.loops.values()),
            "the agents to connect",
            STARTUP_TIMEOUT_SECONDS + max(map(self.plant.get_trial_offset, self.loops), default=0.0),
        )

    async def force_partitions(self, loop_count: int) -> None:
        """Cut the fleet into partitions of about `loop_count` loops, whatever their borders cost."""

        async def update_policy(node: Coordinator) -> None:
            policy = await node.sweeps.get_policy()
            policy = msgspec.structs.replace(policy, partition_loop_count=loop_count, max_cut_fraction=1.0)
            await node.sweeps.set_policy(policy, "simulation")

        await self.retry_request(update_policy)

    async def _apply_exclusions(self, node: Coordinator) -> None:
        """Exclude the scenario's excluded loops, in place of those of a previous run."""
        policy = await node.sweeps.get_policy()
        loop_ids = tuple(self.scenario.plant.list_unavailable_loops("excluded"))
        if policy.excluded_loops != loop_ids:
            await node.sweeps.set_policy(
                msgspec.structs.replace(policy, excluded_loops=loop_ids), "simulation"
            )

    async def wait_until(
        self, predicate: Callable[[], object], description: str, timeout: float = STARTUP_TIMEOUT_SECONDS
    ) -> None:
        deadline = self.event_loop.now + timeout
        while self.event_loop.now < deadline:
            await asyncio.sleep(1.0)
            if predicate():
                return
        raise SimulationError(f"timed out after {timeout:g} virtual seconds waiting for {description}")

    async def send_request(self, node: NodeHost, request: Request[Result]) -> Result:
        """Run `request` in the process of `node`, as its HTTP API would. Raises `StoreError`."""
        if node.is_running:
            task = node.process.start_task(request(node.coordinator))
            try:
                await asyncio.wait([task])
            finally:
                task.cancel()
            if not task.cancelled():
                return task.result()
        raise StoreUnavailableError(f"{node.id} is down")

    async def retry_request(self, request: Request[Result], attempt_timeout: float | None = None) -> Result:
        """Repeat `request` on random nodes until one answers."""
        deadline = self.event_loop.now + REQUEST_TIMEOUT_SECONDS
        while self.event_loop.now < deadline:
            node = self._rng.choice(self.nodes)
            try:
                if node.is_ready:
                    async with asyncio.timeout(attempt_timeout):
                        return await self.send_request(node, request)
            except (StoreError, TimeoutError):
                pass
            await asyncio.sleep(5.0)
        raise SimulationError(f"no coordinator answered for {REQUEST_TIMEOUT_SECONDS:g} virtual seconds")

    async def start_scheduled_sweep(self) -> Sweep:
        """Start a sweep as a weekly schedule for the run's first midnight would."""
        start = await self.retry_request(lambda node: node.sweeps.find_scheduled_start(self._unix_offset))
        await asyncio.sleep(max(start - self._unix_offset - self.event_loop.now, 0.0))
        return await self.start_sweep(SCHEDULE_ACTOR)

    async def start_sweep(self, actor: str = "simulation") -> Sweep:
        try:
            return await self.retry_request(lambda node: node.sweeps.start_sweep(actor))
        except ConflictError:
            # An attempt with an unknown outcome may have started it.
            sweep = (await self.retry_request(lambda node: node.sweeps.get_status())).sweep
            if sweep is None or sweep.state.is_finished:
                raise
            return sweep

    async def wait_for_sweep(
        self, sweep: Sweep, deadline: float, on_progress: Callable[[float, Sweep], object] | None = None
    ) -> Sweep:
        """Return `sweep` once it has finished, or as it is at the virtual time `deadline`."""
        sweep_id = sweep.id
        while not sweep.state.is_finished and self.event_loop.now < deadline:
            await asyncio.sleep(POLL_SECONDS)
            try:
                async with asyncio.timeout(POLL_SECONDS):
                    sweep = await self.retry_request(lambda node: node.sweeps.get_sweep(sweep_id))
            except TimeoutError:
                continue
            if on_progress:
                on_progress(self.event_loop.now, sweep)
        return sweep

    async def wait_for_retests(self, deadline: float) -> None:
        """Wait for the retests of loops that returned late, and then for the loops to resume."""

        async def has_pending_retest(node: Coordinator) -> bool:
            absent_ids = (await node.sweeps.repository.load_absences()).keys()
            sweep = (await node.sweeps.get_status()).sweep
            is_active = sweep is not None and not sweep.state.is_finished
            return (
                is_active
                or not absent_ids & self.loops.keys() <= self.scenario.plant.unavailable_loops.keys()
            )

        is_pending = True
        while is_pending:
            is_pending = await self.retry_request(has_pending_retest)
            await asyncio.sleep(POLL_SECONDS)
            # A batch of new loops may have started meanwhile.
            is_pending = is_pending or await self.retry_request(has_pending_retest)
            is_pending &= self.event_loop.now < deadline

    async def wait_for_screens(self, deadline: float) -> None:
        """Wait for the automatic investigations that follow a full sweep."""
        while self.event_loop.now < deadline and await self.retry_request(
            lambda x: has_pending_screens(x.store)
        ):
            await asyncio.sleep(POLL_SECONDS)

    async def take_snapshot(self) -> StoreSnapshot:
        entries = await self.store.read_all_entries()
        unix_time, bundles = (
            self._unix_offset + self.event_loop.now,
            [x.item_store.export_bundles() for x in self.nodes],
        )
        return StoreSnapshot(entries, self.store.data.revision, unix_time, node_bundles=bundles)

    async def restore_backup(self, backup: StoreSnapshot) -> None:
        """Restart every coordinator on a new store with the keys of `backup`, in a new token epoch."""
        stores = await self.store.load_entries(backup.entries)
        await start_new_epoch(
            stores[0], max(self._unix_offset, *(n.unix_offset for n in self.nodes)) + self.event_loop.now
        )
        self.store.replace_data(stores)
        for node in self.nodes:
            node.kill_process()
            node.start_process()
        self.update_connectivity()

    async def list_targets(self, target: FaultTarget) -> list[str]:
        if target in ("coordinator", "store"):
            return [host.id for host in (self.nodes if target == "coordinator" else self.store.members)]
        self.plant.expire_pushes(self.event_loop.now)
        mode = "push" if target == "sender" else "hold"
        return [loop_id for loop_id in self.loops if self.plant.get_mode(loop_id) == mode]

    async def start_fault(self, kind: FaultKind, target: FaultTarget, target_id: str) -> None:
        if kind == "pause":
            self.hosts[target_id].process.pause()
        elif kind == "crash":
            self.hosts[target_id].kill_process()
        else:
            self.network.blocked_links += [(target_id, ANY_HOST), (ANY_HOST, target_id)]
        self.update_connectivity()

    async def end_fault(self, kind: FaultKind, target: FaultTarget, target_id: str) -> None:
        if kind == "pause":
            self.hosts[target_id].process.resume()
        elif kind == "crash":
            self.hosts[target_id].start_process()
        else:
            self.network.blocked_links.remove((target_id, ANY_HOST))
            self.network.blocked_links.remove((ANY_HOST, target_id))
        self.update_connectivity()

    def create_loop_host(self, loop_id: str) -> LoopHost:
        host = LoopHost(
            self._definitions[loop_id], self.scenario, self.plant, self.network, self.nodes, self._seed
        )
        host.batches_reads = self._batches_reads
        self.register_loop_host(host)
        return host

    def register_loop_host(self, host: LoopHost) -> None:
        """Make `host` the target of its loop's later faults."""
        self.hosts[host.id] = self.loops[host.id] = host
        host.waits = self.waits

    def update_connectivity(self) -> None:
        self.network.detect_failures()
        self.store.update_leader()


def _find_next_run_time(previous: StoreSnapshot) -> float:
    """Return the midnight a week after the day of the last scheduled start, or the first after `previous`."""
    controls = (CONTROL_CODEC.decode(x.value) for x in previous.entries if x.key == CONTROL_KEY)
    start = max((x for control in controls for x in control.scheduled_starts), default=previous.unix_time)
    return DAY_SECONDS * max(start // DAY_SECONDS + 7, math.ceil(previous.unix_time / DAY_SECONDS))


async def export_verdicts(node: Coordinator) -> list[VerdictRow]:
    return [row async for batch in node.maps.export_verdicts() for row in batch]
