"""The service and the tuners of a virtual deployment, as the simulated operator uses them."""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Iterable

from vantra.coordinator.node import Coordinator
from vantra.fleet.edits import FleetEdit
from vantra.fleet.model import Loop
from vantra.protocol.sweeps import RETURN_ACTOR, ConflictError, SweepState
from vantra.protocol.views import FleetUpdate
from vantra.simulation.change_operator import (
    CLOSE_TIMEOUT_SECONDS,
    RECONNECTION_TIMEOUT_SECONDS,
    ChangeOperator,
)
from vantra.simulation.fleet_editor import RELEASE_REASON
from vantra.simulation.virtual.deployment import Deployment

ACTOR = "simulation"
POLL_SECONDS = 1.0
HOLD_POLL_SECONDS = 5.0
RETEST_POLL_SECONDS = 300.0
ATTEMPT_TIMEOUT_SECONDS = 30.0  # As in `ApiClient`.


class VirtualFleetService:
    """Implements `FleetService`."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment

    async def edit_fleet(self, edit: FleetEdit) -> FleetUpdate:
        return await self._deployment.retry_request(
            lambda node: node.fleets.requests.edit_fleet(edit, actor=ACTOR),
            ATTEMPT_TIMEOUT_SECONDS,
        )

    async def fetch_loops(self, loop_ids: Collection[str]) -> Iterable[Loop]:
        current = await self._deployment.retry_request(
            lambda node: node.fleets.load_current(), ATTEMPT_TIMEOUT_SECONDS
        )
        return current.topology.fleet.loops

    async def release_quarantines(self, loop_ids: set[str]) -> list[str]:
        async def release_once(node: Coordinator) -> list[str]:
            released_ids = sorted({x.loop for x in await node.quarantines.list_quarantines()} & loop_ids)
            for loop_id in released_ids:
                with contextlib.suppress(ConflictError, LookupError):
                    await node.quarantines.release_quarantine(loop_id, ACTOR, RELEASE_REASON)
            return released_ids

        return await self._deployment.retry_request(release_once, ATTEMPT_TIMEOUT_SECONDS)


class VirtualTuners:
    """Implements `Tuners`. `has_fault` takes a loop's id."""

    def __init__(self, deployment: Deployment, has_fault: Callable[[str], bool]) -> None:
        self._deployment = deployment
        self._has_fault = has_fault

    async def start_tuner(self, loop_id: str) -> None:
        deployment = self._deployment
        deployment.plant.add_loop(loop_id, deployment.event_loop.now)
        deployment.create_loop_host(loop_id).start_process()

    async def end_tuner(self, loop_id: str) -> None:
        deployment = self._deployment
        while self._has_fault(loop_id):
            await asyncio.sleep(POLL_SECONDS)
        host = deployment.loops.pop(loop_id)  # No further fault targets it.
        await self._wait_until(lambda: host.agent and host.agent.is_connected, RECONNECTION_TIMEOUT_SECONDS)
        host.request_termination()
        await self._wait_until(lambda: host.has_terminated, CLOSE_TIMEOUT_SECONDS)
        host.destroy()
        deployment.plant.remove_loop(loop_id, deployment.event_loop.now)
        deployment.update_connectivity()

    async def _wait_until(self, predicate: Callable[[], object], timeout: float) -> None:
        deadline = self._deployment.event_loop.now + timeout
        while not predicate() and self._deployment.event_loop.now < deadline:
            await asyncio.sleep(POLL_SECONDS)


async def end_changes(deployment: Deployment, operator: ChangeOperator, deadline: float) -> None:
    """After a sweep, wait for the retests of lasting loops, and then end the holds and the changes.

    A changing fleet always has new pairs, so their automatic measurement is cancelled.
    """
    plant, event_loop = deployment.scenario.plant, deployment.event_loop

    async def has_pending_retest(node: Coordinator) -> bool:
        skipped_ids = {*plant.unavailable_loops, *plant.list_changed_loops("add")}
        absent_ids = (await node.sweeps.repository.load_absences()).keys() & deployment.loops.keys()
        sweep = (await node.sweeps.get_status()).sweep
        is_retest = sweep and not sweep.state.is_finished and sweep.started_by == RETURN_ACTOR
        return bool(absent_ids - skipped_ids or is_retest)

    async def cancel_sweep(node: Coordinator) -> bool:
        """Return whether one is active."""
        sweep = (await node.sweeps.get_status()).sweep
        if sweep is None or sweep.state.is_finished:
            return False
        if sweep.state is not SweepState.CANCELLING:
            with contextlib.suppress(ConflictError):
                await node.sweeps.cancel_sweep(ACTOR, sweep.id)
        return True

    async def end_holds() -> None:
        timeout_at = event_loop.now + deployment.scenario.fleet.settings.max_hold_seconds
        while event_loop.now < timeout_at and (
            await deployment.retry_request(cancel_sweep)
            or any(deployment.plant.get_mode(loop_id) in ("hold", "push") for loop_id in deployment.loops)
        ):
            await asyncio.sleep(HOLD_POLL_SECONDS)

    while event_loop.now < deadline and await deployment.retry_request(has_pending_retest):
        await asyncio.sleep(RETEST_POLL_SECONDS)
    await end_holds()
    await operator.stop()
    await end_holds()
