"""The host of one simulated coordinator."""

import random
from collections.abc import Callable, Mapping

from vantra.coordinator.analysis.child import Detector
from vantra.coordinator.membership.election import CoordinatorRole
from vantra.coordinator.node import Coordinator
from vantra.coordinator.safety.stop_storage import MemoryStopStorage
from vantra.coordinator.timing import CoordinatorTiming
from vantra.planning.costs.dry_run_jobs import DryRunJob
from vantra.planning.costs.timeline import PlannedCost
from vantra.protocol.messages import CoordinatorMessage
from vantra.simulation.map_dry_run import run_dry_runs
from vantra.simulation.virtual.analysis_pool import AnalysisPool
from vantra.simulation.virtual.analysis_process import VirtualAnalysisProcess
from vantra.simulation.virtual.host import Host
from vantra.simulation.virtual.network import ServerSession
from vantra.simulation.virtual.peer_transport import SimulatedPeerTransport
from vantra.simulation.virtual.store import StoreCluster
from vantra.store.items import ItemStore

# A server's heartbeats would dominate the run time, so these are slower and failover takes 100 s.
SIMULATED_TIMING = CoordinatorTiming(heartbeat_seconds=20.0, quorum_timeout_seconds=30.0, retry_seconds=1.0)


async def _run_dry_run_inline(job: DryRunJob) -> PlannedCost:
    return run_dry_runs(job)


class NodeHost(Host):
    coordinator: Coordinator
    cluster_nodes: Mapping[str, "NodeHost"]  # By id, with this one.
    analysis_pool: AnalysisPool | None = None
    detector: Detector | None = None
    role = CoordinatorRole.COMBINED

    def __init__(
        self, store: StoreCluster, index: int, seed: int, unix_offset: float, timing: CoordinatorTiming
    ) -> None:
        super().__init__(store.network.event_loop, f"coordinator-{index}", seed)
        self.unix_offset = unix_offset  # The wall clock at virtual time 0.
        self.item_store = ItemStore()
        self._peer_rng = random.Random(f"{seed}/peers/{index}")
        self._store = store
        self._index = index
        self._timing = timing
        self._stop_storage = MemoryStopStorage()

    @property
    def is_ready(self) -> bool:
        return self.is_running and self.coordinator.is_ready

    def erase_disk(self) -> None:
        """Lose every copy of evidence that this node has."""
        self.item_store.close()

    def open_session(
        self, send: Callable[[CoordinatorMessage], None], close: Callable[[], None], loop_id: str
    ) -> ServerSession:
        return self.coordinator.open_session(send, close, loop_id)

    async def run_process(self, rng: random.Random) -> None:
        self.coordinator = Coordinator(
            self.id,
            self._store.create_client(self.process, self._index),
            self,
            rng,
            get_unix_time=lambda: self.unix_offset + self.event_loop.now,
            timing=self._timing,
            stop_storage=self._stop_storage,
            analysis_processes=[VirtualAnalysisProcess(self.analysis_pool)] if self.analysis_pool else [],
            peer_transport=SimulatedPeerTransport(
                self._store.network, self.process, self.cluster_nodes, self._peer_rng
            ),
            item_store=self.item_store,
            detector=self.detector,
            role=self.role,
        )
        self.coordinator.estimates.run_dry_run = _run_dry_run_inline
        await self.coordinator.run()
