"""Applies the faults of a schedule to a deployment."""

import asyncio
import contextlib
import random
from collections.abc import Iterator
from functools import partial

from vantra.coordinator.node import Coordinator
from vantra.coordinator.safety.stop_records import STOP_PREFIX
from vantra.protocol.sweeps import ConflictError
from vantra.simulation.faults.history import History, StopEpisode
from vantra.simulation.faults.schedule import PLAN_TRIGGER, PUSH_TRIGGER, TUNER_KINDS, Fault, Kind, Target
from vantra.simulation.faults.tuner_faults import TunerFaults
from vantra.simulation.run_record import FaultRow
from vantra.simulation.virtual.actuator import AppliedWrite, ReadbackFault, ReadFault, WriteFault
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.host import Host
from vantra.simulation.virtual.loop_host import LoopHost
from vantra.simulation.virtual.network import ANY_HOST, MessageFaults
from vantra.simulation.virtual.node_host import NodeHost
from vantra.simulation.virtual.store import StoreCluster
from vantra.store.interface import StoreError

MAX_CLOCK_STEP_SECONDS = 120.0
MAX_WALL_CLOCK_STEP_SECONDS = 86400.0
MAX_CLOCK_RATE_ERROR = 0.02
MAX_MESSAGE_DELAY_SECONDS = 150.0
TRIGGER_TIMEOUT_SECONDS = 3000.0
RETURNED_STOP_POLL_SECONDS = 300.0
POLL_SECONDS = 20.0

WRITE_FAULTS: dict[str, WriteFault] = {
    Kind.WRITE_REJECT: "reject",
    Kind.WRITE_FAIL: "fail",
    Kind.WRITE_HANG: "hang",
    Kind.WRITE_LATE: "late",
}
READ_FAULTS: dict[str, ReadFault] = {Kind.READ_FAIL: "fail", Kind.READ_HANG: "hang", Kind.READ_NAN: "nan"}
READBACK_FAULTS: dict[str, ReadbackFault] = {
    Kind.READBACK_FAIL: "fail",
    Kind.READBACK_HANG: "hang",
    Kind.READBACK_SLOW: "slow",
}
_SHARED_CATEGORIES = {Kind.PAUSE: "crash", Kind.DISK_LOSS: "crash", Kind.STATE_LOSS: "duplicate"}
_INSTANT_KINDS = (Kind.CONNECTION_RESET, Kind.CLOCK_STEP, Kind.WALL_CLOCK_STEP, Kind.OWNER_ABORT)


class ScheduleInjector:
    def __init__(self, deployment: Deployment, history: History, seed: int) -> None:
        self.tuner_faults = TunerFaults(deployment, history, seed)
        self._deployment = deployment
        self._history = history
        self._event_loop = deployment.event_loop
        self._rng = random.Random(f"{seed}/injection")
        self._waiters: dict[str, list[asyncio.Future[str]]] = {}  # By trigger.
        self._restore_unix_time = 0.0
        self._active_faults: set[tuple[str, str]] = set()  # Host id and category.
        deployment.network.message_listeners.append(
            lambda loop_id, message: self._fire_trigger(type(message).__name__, loop_id)
        )
        history.round_overlaps.owners.counter_listeners.append(
            lambda: self._fire_trigger(PLAN_TRIGGER, PLAN_TRIGGER)
        )
        for host in deployment.loops.values():
            self.observe_host(host)

    def observe_host(self, host: LoopHost) -> None:
        host.plant_client.write_listeners.append(self._observe_write)

    def has_fault(self, host_id: str) -> bool:
        return any(faulty_id == host_id for faulty_id, _ in self._active_faults)

    async def inject_fault(self, fault: Fault, start_time: float = 0.0) -> None:
        """Return when `fault` has ended. It is skipped if its trigger does not occur."""
        await asyncio.sleep(start_time + fault.earliest_time - self._event_loop.now)
        if loop_id := await self.wait_for_trigger(fault.trigger):
            await asyncio.sleep(fault.delay_seconds)
            hosts = self.draw_hosts(fault.target, loop_id, fault.group_index)
            await asyncio.gather(*(self.inject_on_host(fault, host) for host in hosts))

    async def wait_for_trigger(self, trigger: str) -> str | None:
        """Return the loop at which `trigger` occurs next, or None after a timeout."""
        future: asyncio.Future[str] = self._event_loop.create_future()
        self._waiters.setdefault(trigger, []).append(future)
        await asyncio.wait([future], timeout=TRIGGER_TIMEOUT_SECONDS)
        return future.result() if future.done() else None

    def _observe_write(self, write: AppliedWrite) -> None:
        if write.actuation.token is not None:
            self._fire_trigger(PUSH_TRIGGER, write.loop)

    def _fire_trigger(self, trigger: str, loop_id: str) -> None:
        for future in self._waiters.pop(trigger, ()):
            future.set_result(loop_id)

    def draw_hosts(self, target: Target, loop_id: str, group_index: int | None = None) -> list[Host]:
        deployment = self._deployment
        candidates: list[Host]
        match target:
            case Target.LOOP if loop_id not in deployment.loops:  # Its tuner has ended since the trigger.
                return []
            case Target.LOOP:
                candidates = [deployment.loops[loop_id]]
            case Target.RECEIVER:
                candidates = [
                    h for h in deployment.loops.values() if deployment.plant.get_mode(h.id) == "hold"
                ]
                candidates = candidates or list(deployment.loops.values())
            case Target.COORDINATOR:
                connections = deployment.network.connections
                candidates = [
                    deployment.hosts[c.server.name] for c in connections if c.client.name == loop_id
                ]
            case Target.LEADER:
                candidates = [node for node in deployment.nodes if node.coordinator.is_leader]
            case Target.OWNER:
                candidates = [
                    deployment.hosts[x] for x in self._history.round_overlaps.owners.list_host_ids()
                ]
            case Target.STORE_MEMBER:
                candidates = self._get_store(group_index).members
            case Target.ALL_COORDINATORS:
                return list(deployment.nodes)
            case Target.ALL_STORE_MEMBERS:
                return self._get_store(group_index).members
        return [self._rng.choice(candidates or deployment.nodes)]

    async def inject_on_host(self, fault: Fault, host: Host) -> None:
        """Faults of one category exclude each other on a host."""
        category = _SHARED_CATEGORIES.get(fault.kind, fault.kind.partition("_")[0])
        is_undetectable = (
            fault.kind is Kind.SECOND_WRITER and not self._deployment.loops[host.id].has_readback
        )
        if (host.id, category) in self._active_faults or is_undetectable:
            return
        self._active_faults.add((host.id, category))
        start = self._event_loop.now
        if fault.kind is Kind.EMERGENCY_STOP and isinstance(host, NodeHost):
            await self._run_emergency_stop(fault, host)
        elif fault.kind is Kind.RESTORE:
            await self._restore_backup(fault)
        elif fault.kind in TUNER_KINDS:
            await self.tuner_faults.run_fault(fault, host.id)
        else:
            with self._apply_fault(fault, host):
                self._deployment.update_connectivity()
                await asyncio.sleep(0.0 if fault.kind in _INSTANT_KINDS else fault.duration_seconds)
            self._deployment.update_connectivity()
        self._history.faults.append(FaultRow(start, self._event_loop.now, fault.kind.value, host.id))
        self._active_faults.remove((host.id, category))

    def _apply_fault(self, fault: Fault, host: Host) -> contextlib.ExitStack:
        """Start `fault`, and return the context whose exit ends it."""
        network, undo, severity = self._deployment.network, contextlib.ExitStack(), abs(fault.severity)
        for link in self._list_blocked_links(fault, host.id):
            network.blocked_links.append(link)
            undo.callback(network.blocked_links.remove, link)
        match fault.kind:
            case Kind.PAUSE:
                host.process.pause()
                undo.callback(host.process.resume)
            case Kind.CRASH:
                host.kill_process()
                undo.callback(host.start_process)
            case Kind.DISK_LOSS if isinstance(host, NodeHost):
                host.kill_process()
                host.erase_disk()
                undo.callback(host.start_process)
            case Kind.MESSAGE_FAULTS:
                network.message_faults[host.id] = MessageFaults(
                    0.4 * severity, 0.3, 0.5 * severity, MAX_MESSAGE_DELAY_SECONDS * severity**2
                )
                undo.callback(network.message_faults.pop, host.id)
            case Kind.CONNECTION_RESET:
                for connection in list(network.connections):
                    if host.id in (connection.client.name, connection.server.name):
                        connection.close()
            case Kind.STORE_FULL:
                store = self._get_store(fault.group_index)
                store.is_full = True
                undo.callback(setattr, store, "is_full", False)
            case Kind.CLOCK_STEP:
                seconds = MAX_CLOCK_STEP_SECONDS * fault.severity**3
                host.clock_offset += seconds
                self._history.clock_errors[host.id] += abs(seconds)
                self._history.clock_steps.append((self._event_loop.now, host.id, seconds))
            case Kind.CLOCK_RATE:
                undo.callback(host.set_clock_rate, host.clock_rate)
                host.set_clock_rate(1 + MAX_CLOCK_RATE_ERROR * fault.severity**3)
                self._history.clock_errors[host.id] += abs(host.clock_rate - 1) * fault.duration_seconds
            case Kind.WALL_CLOCK_STEP if isinstance(host, NodeHost):
                host.unix_offset += MAX_WALL_CLOCK_STEP_SECONDS * fault.severity**5
            case _ if isinstance(host, LoopHost):
                self._apply_loop_fault(fault, host, undo)
        return undo

    def _apply_loop_fault(self, fault: Fault, host: LoopHost, undo: contextlib.ExitStack) -> None:
        if fault.kind in WRITE_FAULTS:
            host.plant_client.write_fault = WRITE_FAULTS[fault.kind]
            undo.callback(setattr, host.plant_client, "write_fault", None)
        elif fault.kind in READ_FAULTS:
            host.plant_client.read_fault = READ_FAULTS[fault.kind]
            undo.callback(setattr, host.plant_client, "read_fault", None)
        elif fault.kind in READBACK_FAULTS:
            host.plant_client.readback_fault = READBACK_FAULTS[fault.kind]
            undo.callback(setattr, host.plant_client, "readback_fault", None)
        elif fault.kind is Kind.SLOW_TRIAL:
            host.stalled_until = self._event_loop.now + fault.duration_seconds
        elif fault.kind is Kind.OWNER_ABORT and host.agent:
            host.process.schedule_call(0.0, host.agent.abort_experiment)

    def _get_store(self, group_index: int | None) -> StoreCluster:
        store = self._deployment.store
        return store if group_index is None else store.groups[group_index]

    def _list_blocked_links(self, fault: Fault, host_id: str) -> Iterator[tuple[str, str]]:
        kind = fault.kind
        if kind in (Kind.PARTITION, Kind.INBOUND_PARTITION):
            yield ANY_HOST, host_id
        if kind in (Kind.PARTITION, Kind.OUTBOUND_PARTITION):
            yield host_id, ANY_HOST
        if kind is Kind.STORE_PARTITION:
            for member in self._get_store(fault.group_index).members:
                yield from ((host_id, member.id), (member.id, host_id))

    async def _restore_backup(self, fault: Fault) -> None:
        deployment = self._deployment
        backup = await deployment.take_snapshot()
        await asyncio.sleep(fault.duration_seconds)
        while not all(node.is_running for node in deployment.nodes):
            await asyncio.sleep(POLL_SECONDS)
        unix_time = max(node.unix_offset for node in deployment.nodes) + self._event_loop.now
        try:
            await deployment.restore_backup(backup)
        except ValueError as error:
            # The refusal is right only if the wall clocks have stepped behind that of an earlier restore.
            if "correct the system clock" in str(error) and unix_time <= self._restore_unix_time + 1:
                return
            raise
        self._restore_unix_time = max(self._restore_unix_time, unix_time)
        self._history.restore_indexes.add(len(self._history.map_reads))
        self._event_loop.root.start_service(self.tuner_faults.confirm_restore())

    async def _run_emergency_stop(self, fault: Fault, node: NodeHost) -> None:
        """Stop the fleet, or one resource if `severity` is negative; follow the status; clear the stop."""
        deployment, event_loop = self._deployment, self._event_loop
        resources = (self._rng.choice(deployment.scenario.fleet.resources).id,) if fault.severity < 0 else ()
        episode = StopEpisode(f"stop-{len(self._history.stops)}", resources, requested_at=event_loop.now)
        self._history.stops.append(episode)
        with contextlib.suppress(StoreError):
            await deployment.send_request(
                node, lambda node: node.stops.create_stop(resources, "test", "simulation", episode.id)
            )
            episode.acknowledged_at = event_loop.now
        while event_loop.now < episode.requested_at + fault.duration_seconds:
            for status in await deployment.retry_request(lambda node: node.stops.list_statuses()):
                if status.stop.id == episode.id:
                    episode.reports.append((event_loop.now, status.unconfirmed_loops))
            await asyncio.sleep(POLL_SECONDS)
        episode.cleared_at = event_loop.now
        await self._release_stop(episode)

    async def _release_stop(self, episode: StopEpisode) -> None:
        """Repeat the stop and its release. Only a request that follows a release may outlive it."""
        has_sent_release, late_request_count = False, 0

        async def repeat_and_clear(node: Coordinator) -> None:
            nonlocal has_sent_release, late_request_count
            late_request_count += (is_late := has_sent_release)
            try:  # A node that is down may have the only copy, and only a known stop can be cleared.
                await node.stops.create_stop(episode.resources, "test", "simulation", episode.id)
            except ConflictError:  # An earlier attempt has cleared it.
                late_request_count -= is_late
                return
            has_sent_release = True
            await _clear_stop(episode.id, node)

        await self._deployment.retry_request(repeat_and_clear)
        if late_request_count:
            self._event_loop.root.start_service(self._release_returned_stop(episode.id, late_request_count))

    async def _release_returned_stop(self, stop_id: str, max_release_count: int) -> None:
        """A node without a quorum keeps a repeated request in force, because it cannot read the release."""
        for _ in range(max_release_count):
            while not await self._deployment.store.data.get(STOP_PREFIX + stop_id):
                await asyncio.sleep(RETURNED_STOP_POLL_SECONDS)
            await self._deployment.retry_request(partial(_clear_stop, stop_id))


async def _clear_stop(stop_id: str, node: Coordinator) -> None:
    with contextlib.suppress(LookupError):  # An earlier attempt has cleared it.
        await node.stops.clear_stop(stop_id, "simulation")
