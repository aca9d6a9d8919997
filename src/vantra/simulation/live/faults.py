"""A scenario's faults as signals and blocked links. A fault on a loop hits its whole tuner host."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence

from vantra.cluster.local import LocalCluster
from vantra.cluster.process import ManagedProcess
from vantra.simulation.live.links import LinkProxies
from vantra.simulation.live.load import LoadProcesses
from vantra.simulation.live.plant_group import PlantGroup
from vantra.simulation.run_record import FaultRow
from vantra.simulation.scenario import FaultKind, FaultTarget

RESTART_POLL_SECONDS = 0.02


class ProcessFaults:
    """The `FaultTargets` of a local run. A target id names a tuner host, a coordinator or an etcd member."""

    def __init__(
        self, cluster: LocalCluster, load: LoadProcesses, plants: PlantGroup, links: LinkProxies
    ) -> None:
        self.crashed_processes: set[ManagedProcess] = set()
        self._cluster = cluster
        self._load = load
        self._plants = plants
        self._links = links
        self._hosts_by_loop = {loop: host for host, loops in load.loops_by_host.items() for loop in loops}
        self._processes = {
            process.name: [process] for process in (*cluster.members, *load.processes.values())
        }
        self._processes |= {node.name: node.workers for node in cluster.coordinators}
        self._restart_times: defaultdict[str, list[float]] = defaultdict(list)

    def get_host_name(self, loop_id: str) -> str:
        return self._hosts_by_loop[loop_id]

    async def list_targets(self, target: FaultTarget) -> Sequence[str]:
        if target == "store":
            return [member.name for member in self._cluster.members]
        if target == "coordinator":
            return [node.name for node in self._cluster.coordinators]
        loop_ids = await self._plants.list_loops("push" if target == "sender" else "hold")
        return sorted({self._hosts_by_loop[loop_id] for loop_id in loop_ids})

    async def start_fault(self, kind: FaultKind, target: FaultTarget, target_id: str) -> None:
        if kind == "partition":
            self._links.isolate_process(target_id)
            return
        for process in self._processes[target_id]:
            if kind == "pause":
                process.pause()
            else:
                self.crashed_processes.add(process)
                process.kill()

    async def end_fault(self, kind: FaultKind, target: FaultTarget, target_id: str) -> None:
        if kind == "partition":
            self._links.reconnect_process(target_id)
            return
        for process in self._processes[target_id]:
            if kind == "pause":
                process.resume()
            else:
                process.start()
                self.crashed_processes.remove(process)
                if target_id in self._load.loops_by_host:
                    await self._record_restart(process)

    def expand_rows(self, rows: Sequence[FaultRow]) -> list[FaultRow]:
        """Replace each row of a tuner host by one per loop. Its crash lasts until its agents run again."""
        expanded_rows = []
        for row in rows:
            restart_times = self._restart_times[row.target] if row.kind == "crash" else []
            end = next((time for time in restart_times if time >= row.end), row.end)
            for target in self._load.loops_by_host.get(row.target, [row.target]):
                expanded_rows.append(FaultRow(row.start, end, row.kind, target))
        return expanded_rows

    async def _record_restart(self, host: ManagedProcess) -> None:
        while all(report.process_id != host.pid for report in await self._plants.fetch_host_reports()):
            await asyncio.sleep(RESTART_POLL_SECONDS)
        self._restart_times[host.name].append(self._load.clock.get_time())
