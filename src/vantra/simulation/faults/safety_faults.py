"""Runs the `SafetyFault`s of a schedule one after another, and checks what only they can show."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from vantra.coordinator.safety.amplitudes import AMPLITUDE_PREFIX, ReducedAmplitude
from vantra.coordinator.safety.guardrails import has_guardrail
from vantra.fleet.model import Channel, Fleet, Loop
from vantra.protocol.sweeps import ConflictError, PairScope
from vantra.simulation.faults.history import History, StopEpisode
from vantra.simulation.faults.injection import POLL_SECONDS, ScheduleInjector
from vantra.simulation.faults.schedule import (
    GUARDRAIL_LIMIT,
    PUSH_TRIGGER,
    Fault,
    Kind,
    SafetyFault,
    SafetyKind,
    Target,
)
from vantra.simulation.run_record import FaultRow
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.host import Host
from vantra.simulation.virtual.node_host import SIMULATED_TIMING, NodeHost
from vantra.store.codec import Codec
from vantra.store.leases import LEASE_PREFIX, RECORD_CODEC

RECOVERY_SECONDS = 300.0  # Every node is ready again, and has saved what it held.
_AMPLITUDE_CODEC = Codec(ReducedAmplitude)


class SafetyFaults:
    def __init__(
        self, deployment: Deployment, history: History, injector: ScheduleInjector, seed: int
    ) -> None:
        self._deployment = deployment
        self._history = history
        self._injector = injector
        self._fleet = deployment.scenario.fleet
        self._rng = random.Random(f"{seed}/safety faults")

    async def run_faults(self, faults: Sequence[SafetyFault]) -> None:
        handlers: dict[SafetyKind, Callable[[SafetyFault], Awaitable[None]]] = {
            SafetyKind.DELAYED_VIOLATION: self._violate_after_push,
            SafetyKind.VIOLATION_ON_FULL_STORE: self._violate_on_full_store,
            SafetyKind.STOPS_ACROSS_PARTITION: self._stop_on_both_sides,
            SafetyKind.FLEET_CHANGE_AFTER_BACKUP: self._restore_earlier_fleet,
        }
        self._start_grant_checks()
        for fault in faults:
            await handlers[fault.kind](fault)

    async def _check_grants(self) -> None:
        """Compare each grant with the amplitude that the store had at its revision."""
        data = self._deployment.store.data
        async for changes in data.watch(LEASE_PREFIX, data.revision):
            for change in changes:
                if change.value and (record := RECORD_CODEC.decode(change.value)).is_token_relative:
                    entry = await data.get(AMPLITUDE_PREFIX + record.lease.sender, revision=change.revision)
                    if entry and record.amplitude > _AMPLITUDE_CODEC.decode(entry.value).amplitude:
                        self._report_violation("lease_above_amplitude", record.lease.experiment_id)

    def _report_violation(self, check: str, detail: str) -> None:
        self._history.safety_violations.append((check, f"{detail} at {self._deployment.event_loop.now:.0f}"))

    def _record_fault(self, fault: SafetyFault) -> None:
        self._history.safety_faults.append(fault.kind)

    def _list_guardrails(self, sender_id: str) -> list[tuple[Loop, Channel]]:
        resources = set(self._deployment.loops[sender_id].loop.resources)
        return [
            (loop, channel)
            for loop in self._fleet.loops
            for channel in loop.channels
            if channel.has_guardrail and resources.intersection(loop.get_channel_resources(channel))
        ]

    async def _wait_for_guarded_sender(self, trigger: str) -> str | None:
        while (sender_id := await self._injector.wait_for_trigger(trigger)) and not self._list_guardrails(
            sender_id
        ):
            pass
        return sender_id

    def _get_last_amplitude(self, sender_id: str) -> float:
        grants = [grant for (sender, _), grant in self._history.grants.items() if sender == sender_id]
        return grants[-1].experiment.amplitude

    async def _violate_guardrail(self, sender_id: str) -> bool:
        """Exceed the limit for one trial, and return whether the loop has read that."""
        guard, channel = self._rng.choice(self._list_guardrails(sender_id))
        listeners, readings_above_limit = self._deployment.loops[guard.id].plant_client.read_listeners, []

        def exceed_limit(_loop_id: str, readings: dict[str, float | None]) -> None:
            readings[channel.id] = GUARDRAIL_LIMIT + 1
            readings_above_limit.append(readings)

        listeners.append(exceed_limit)
        await asyncio.sleep(guard.get_trial_seconds(self._fleet.settings))
        listeners.remove(exceed_limit)
        return bool(readings_above_limit)

    async def _check_reduction(self, sender_id: str, amplitude: float) -> None:
        entry = await self._deployment.store.data.get(AMPLITUDE_PREFIX + sender_id)
        if not entry or _AMPLITUDE_CODEC.decode(entry.value).amplitude > amplitude / 2:
            self._report_violation("unreduced_amplitude", f"{sender_id} keeps {amplitude=}")

    def _start_fault(self, kind: Kind, hosts: Sequence[Host], seconds: float) -> Awaitable[object]:
        fault = Fault(kind, Target.LOOP, "", seconds)
        return asyncio.gather(*(self._injector.inject_on_host(fault, host) for host in hosts))

    async def _violate_after_push(self, fault: SafetyFault) -> None:
        sender_id = await self._wait_for_guarded_sender(PUSH_TRIGGER)
        if sender_id and await self._injector.wait_for_trigger("ReleaseLease") == sender_id:
            amplitude = self._get_last_amplitude(sender_id)
            await asyncio.sleep(2 * fault.fraction * self._fleet.settings.trial_seconds)
            if await self._violate_guardrail(sender_id):
                self._record_fault(fault)
                await asyncio.sleep(POLL_SECONDS)
                await self._check_reduction(sender_id, amplitude)

    async def _violate_on_full_store(self, fault: SafetyFault) -> None:
        """The nodes restart before there is space again."""
        deployment = self._deployment
        if not (sender_id := await self._wait_for_guarded_sender(PUSH_TRIGGER)):
            return
        self._record_fault(fault)
        amplitude = self._get_last_amplitude(sender_id)
        outage = self._start_fault(
            Kind.STORE_FULL, deployment.store.members[:1], fault.duration_seconds + 200
        )
        is_read = await self._violate_guardrail(sender_id)
        # A node learns of the full store with its next heartbeat.
        await asyncio.sleep(SIMULATED_TIMING.heartbeat_seconds)
        for _ in range(3):
            if deployment.plant.get_mode(sender_id) == "push":
                self._report_violation("guarded_push_on_full_store", sender_id)
            await asyncio.sleep(self._fleet.settings.trial_seconds)
        await self._start_fault(Kind.CRASH, deployment.nodes, fault.fraction * fault.duration_seconds)
        await outage
        await asyncio.sleep(POLL_SECONDS)
        if is_read:
            await self._check_reduction(sender_id, amplitude)

    async def _create_stop(self, node: NodeHost, stop_id: str, resource: str) -> list[StopEpisode]:
        """Return the stop if it is acknowledged."""
        event_loop, resources = self._deployment.event_loop, (resource,)
        episode = StopEpisode(stop_id, resources, event_loop.now)
        with suppress(ConflictError):
            await self._deployment.send_request(
                node, lambda node: node.stops.create_stop(resources, "test", "simulation", stop_id)
            )
            episode.acknowledged_at = event_loop.now
            self._history.stops.append(episode)
            return [episode]
        return []

    async def _release_stop(self, node: NodeHost, episodes: Sequence[StopEpisode]) -> None:
        for episode in episodes:
            episode.cleared_at = self._deployment.event_loop.now
        with suppress(LookupError):  # The check has reported that.
            await self._deployment.send_request(
                node, lambda x: x.stops.clear_stop(episodes[0].id, "simulation")
            )

    async def _stop_on_both_sides(self, fault: SafetyFault) -> None:
        """Both stops have one id. With a `fraction` above a half, the first is released before the second."""
        deployment, stop_id = self._deployment, f"stop-{len(self._history.stops)}"
        if not await self._injector.wait_for_trigger(PUSH_TRIGGER):
            return
        self._record_fault(fault)
        start, (isolated, connected) = deployment.event_loop.now, self._rng.sample(deployment.nodes, 2)
        first, second = self._rng.sample([resource.id for resource in self._fleet.resources], 2)
        partition = self._start_fault(
            Kind.STORE_PARTITION, [isolated], fault.duration_seconds + RECOVERY_SECONDS
        )
        await asyncio.sleep(1)
        episodes = await self._create_stop(connected, stop_id, first)
        if fault.fraction > 0.5:
            await self._release_stop(connected, episodes)
            episodes.clear()
            await asyncio.sleep(POLL_SECONDS)
            second = first
        episodes += await self._create_stop(isolated, stop_id, second)
        await partition
        await asyncio.sleep(RECOVERY_SECONDS)
        for node in deployment.nodes:
            stopped = node.coordinator.stops.list_stopped_resources(node.coordinator.fleets.topology)
            if lost := {x for episode in episodes for x in episode.resources} - stopped:
                self._report_violation("stop_ended_without_release", f"{node.id} lacks {sorted(lost)}")
        await self._release_stop(connected, episodes)
        self._history.faults.append(
            FaultRow(start, deployment.event_loop.now, Kind.EMERGENCY_STOP, connected.id)
        )

    async def _apply_fleet(self, fleet: Fleet) -> None:
        while (await self._deployment.retry_request(lambda node: node.fleets.apply_fleet(fleet))).is_pending:
            await asyncio.sleep(POLL_SECONDS)

    async def _add_loop(self, loop: Loop) -> None:
        """A sweep measures a loop that joins after its start only on request."""
        await self._apply_fleet(self._fleet)
        await self._deployment.retry_request(lambda node: node.sweeps.retest_pairs(PairScope((loop.id,))))

    async def _restore_earlier_fleet(self, fault: SafetyFault) -> None:
        """A sender joins after the backup, and is paused in its push. It must precede the first verdict."""
        deployment = self._deployment
        joining = next(x for x in self._fleet.loops if not has_guardrail(x))
        await self._apply_fleet(
            replace(self._fleet, loops=tuple(x for x in self._fleet.loops if x is not joining))
        )
        await asyncio.sleep(POLL_SECONDS)
        backup = await deployment.take_snapshot()
        await self._add_loop(joining)
        while (sender_id := await self._injector.wait_for_trigger(PUSH_TRIGGER)) != joining.id:
            if sender_id is None:
                return
        self._record_fault(fault)
        # It lasts for several rounds of the restored sweep.
        pause = self._start_fault(
            Kind.PAUSE, [deployment.loops[joining.id]], fault.duration_seconds + 3 * 3600
        )
        await asyncio.sleep(POLL_SECONDS)
        await deployment.restore_backup(backup)
        self._history.restore_indexes.add(len(self._history.map_reads))
        now = deployment.event_loop.now
        self._history.faults += [FaultRow(now, now, Kind.RESTORE, node.id) for node in deployment.nodes]
        self._start_grant_checks()
        await asyncio.sleep(fault.fraction * fault.duration_seconds)
        await self._add_loop(joining)
        await self._injector.tuner_faults.confirm_restore()
        await pause

    def _start_grant_checks(self) -> None:
        self._deployment.event_loop.root.start_service(self._check_grants())
