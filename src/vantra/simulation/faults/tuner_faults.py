"""Faults of a loop's deployment: a second process, a lost state directory and a second writer."""

import asyncio
import math
import random

from vantra.coordinator.node import Coordinator
from vantra.protocol.sweeps import ConflictError
from vantra.simulation.faults.history import History
from vantra.simulation.faults.schedule import Fault, Kind
from vantra.simulation.run_record import FaultRow
from vantra.simulation.tuner import compute_value
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.loop_host import LoopHost

CONNECTION_SECONDS = 0.2  # A healthy agent connects within this time.
TERMINATION_GRACE_SECONDS = 30.0
CONFIRMATION_INTERVAL_SECONDS = 20.0
MAX_WRITE_INTERVAL_SECONDS = 120.0
MIN_WRITE_INTERVAL_SECONDS = 0.1


class TunerFaults:
    def __init__(self, deployment: Deployment, history: History, seed: int) -> None:
        self._deployment = deployment
        self._history = history
        self._rng = random.Random(f"{seed}/tuner faults")
        self._loops_with_lost_state: set[str] = set()
        self._duplicate_count = 0

    async def run_fault(self, fault: Fault, loop_id: str) -> None:
        host = self._deployment.loops[loop_id]
        if fault.kind is Kind.DUPLICATE_PROCESS:
            self._duplicate_count += 1
            await self._run_duplicate(fault, host)
            self._duplicate_count -= 1
        elif fault.kind is Kind.STATE_LOSS:
            self._destroy_host(host)
            await asyncio.sleep(fault.duration_seconds)
            self._deployment.register_loop_host(self._start_replacement(host))
        else:
            await self._run_second_writer(fault, host)

    async def confirm_restore(self) -> None:
        """Act as the operator until the restore's quarantines end, whenever each loop has one process."""

        async def confirm(node: Coordinator) -> bool:
            if self._duplicate_count:
                return False
            try:
                quarantines = await node.restores.confirm_restore(
                    node.fleets.version, "simulation", "each loop has one process", include_restarted=True
                )
            except ConflictError:
                return False
            except LookupError:  # An earlier attempt has released the last loop.
                return True
            return not any(quarantine.restore_proof for quarantine in quarantines)

        while not await self._deployment.retry_request(confirm):
            await asyncio.sleep(CONFIRMATION_INTERVAL_SECONDS)

    async def release_quarantines(self, node: Coordinator) -> None:
        """Act as the operator for the leases that no process can release. Call it after the last fault."""
        for loop_id in sorted({quarantine.loop for quarantine in await node.quarantines.list_quarantines()}):
            if loop_id in self._loops_with_lost_state and self._deployment.plant.get_mode(loop_id) != "push":
                await node.quarantines.release_quarantine(loop_id, "simulation", "its machine is destroyed")

    async def _run_duplicate(self, fault: Fault, host: LoopHost) -> None:
        """The old process ends if `severity` is positive, else the new one; by SIGKILL beyond 0.5."""
        event_loop, duplicate = self._deployment.event_loop, self._start_replacement(host)
        start, connected_at = event_loop.now, math.inf
        await asyncio.sleep(CONNECTION_SECONDS)
        is_detectable = host.has_readback or (duplicate.agent and duplicate.agent.is_connected)
        while not is_detectable and event_loop.now + CONNECTION_SECONDS < start + fault.duration_seconds:
            await asyncio.sleep(CONNECTION_SECONDS)
            if duplicate.agent and duplicate.agent.is_connected:
                connected_at = event_loop.now
                break
        await asyncio.sleep(start + fault.duration_seconds - event_loop.now)
        survivor, terminated = (duplicate, host) if fault.severity > 0 else (host, duplicate)
        if abs(fault.severity) <= 0.5:
            terminated.request_termination()
            await asyncio.sleep(TERMINATION_GRACE_SECONDS)
        self._destroy_host(terminated)
        self._deployment.register_loop_host(survivor)
        if not is_detectable:
            end = min(connected_at, event_loop.now)
            self._history.undetectable_faults.append(FaultRow(start, end, fault.kind, host.id))

    async def _run_second_writer(self, fault: Fault, host: LoopHost) -> None:
        """A controller resets the parameters periodically: to neutral if `severity` is positive."""
        event_loop, position = self._deployment.event_loop, min(fault.severity, 0.0)
        values = {
            name: compute_value(parameter, position) for name, parameter in host.loop.parameters.items()
        }
        interval = max(MIN_WRITE_INTERVAL_SECONDS, MAX_WRITE_INTERVAL_SECONDS * self._rng.random() ** 3)
        end = event_loop.now + fault.duration_seconds
        while event_loop.now < end:
            if values != host.plant_client.read_parameters():
                host.plant_client.overwrite_parameters(values)
            await asyncio.sleep(interval)

    def _start_replacement(self, host: LoopHost) -> LoopHost:
        replacement = host.create_replacement(self._rng.getrandbits(64))
        replacement.start_process()
        if host.watchdog_process:
            replacement.start_watchdog()
        return replacement

    def _destroy_host(self, host: LoopHost) -> None:
        host.destroy()
        self._loops_with_lost_state.add(host.id)
        self._deployment.update_connectivity()
