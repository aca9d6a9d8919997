"""The host of one simulated tuner, which joins the fleet through the public agent."""

import asyncio
import math
import random
from collections.abc import Sequence

from vantra import AsyncAgent
from vantra.agent.limits import OwnerLimits
from vantra.agent.marker import MemoryMarkerStorage
from vantra.agent.watchdog import Watchdog
from vantra.fleet.model import Loop
from vantra.simulation.plant import Plant
from vantra.simulation.run_record import WaitRow
from vantra.simulation.scenario import Scenario
from vantra.simulation.tuner import TunerPolicy
from vantra.simulation.virtual.actuator import MAX_APPLY_SECONDS, PlantClient
from vantra.simulation.virtual.agent import LazyTrialHistory, VirtualAgent
from vantra.simulation.virtual.event_loop import Process
from vantra.simulation.virtual.host import Host
from vantra.simulation.virtual.network import Network, Server, SimulatedConnector

# A trial ends this long before the plant would draw the next one's parameters.
_TRIAL_END_MARGIN_SECONDS = 1e-5


class LoopHost(Host):
    # A batch ends before a pause or a crash, but not before a fault of the clock or the sensors.
    batches_reads = False
    # On, `vantra costs` has figures. It is off because no score uses them, and their reads take time and
    # change the noise that a seed draws. Turn it on to test those figures. See journal/objective-cost.md.
    reports_objective = False
    _history: LazyTrialHistory

    def __init__(
        self,
        loop: Loop,
        scenario: Scenario,
        plant: Plant,
        network: Network,
        servers: Sequence[Server],
        seed: int,
        plant_client: PlantClient | None = None,
    ) -> None:
        super().__init__(network.event_loop, loop.id, seed)
        self.loop = loop
        self.agent: AsyncAgent | None = None
        self.plant_client = plant_client or PlantClient(plant, loop.id, self.event_loop, self.rng)
        self.marker_storage = MemoryMarkerStorage()
        # Half of the tuners report their parameters instead of letting the agent read them back.
        self.has_readback = self.rng.random() < 0.5 or loop.compute_ramp_seconds() > 0
        self.has_readback |= loop.id in scenario.plant.readback_loops
        self.reports_trials = loop.id not in scenario.plant.non_reporting_loops
        self._next_trial_start = math.inf  # Of the first explored trial that `_history` lacks.
        self._initial_call_count = 0  # Of `plant_client`, when the exploration started.
        self.stalled_until = 0.0  # No trial ends before this time.
        self.waits: list[WaitRow] = []
        self.watchdog_process: Process | None = None
        self.has_terminated = False  # The agent has closed after `request_termination`.
        self._is_destroyed = False
        self._tuner_task: asyncio.Task[None] | None = None
        self._scenario = scenario
        self._plant = plant
        self._network = network
        self._servers = servers
        self._reactive = scenario.plant.reactive_tuners.get(loop.id)
        self._converged = scenario.plant.converged_tuners.get(loop.id)
        self._trial_seconds = loop.get_trial_seconds(scenario.fleet.settings)
        self._interruption = asyncio.Event()
        self.plant_client.change_listeners.append(self._interruption.set)

    def create_replacement(self, seed: int) -> "LoopHost":
        """Return another machine for this loop, with an empty state directory."""
        host = LoopHost(
            self.loop, self._scenario, self._plant, self._network, self._servers, seed, self.plant_client
        )
        host.has_readback = self.has_readback
        return host

    def start_watchdog(self) -> None:
        """Start a watchdog in its own process. It shares the tuner's disk, clock and network."""
        client, process = self.plant_client, Process(self.event_loop, self.id)
        watchdog = Watchdog(
            self.id,
            apply=client.apply,
            read_parameters=client.read_back if self.has_readback else None,
            marker_storage=self.marker_storage,
            clock=self,
            owner_limits=OwnerLimits(max_apply_seconds=MAX_APPLY_SECONDS),
            connector=SimulatedConnector(self._network, process, self._servers, self.rng),
        )
        process.start_service(watchdog.run())
        self.watchdog_process = process

    def kill_watchdog(self) -> None:
        if self.watchdog_process:
            self.watchdog_process.kill()

    def start_process(self) -> None:
        if not self._is_destroyed:
            super().start_process()

    def request_termination(self) -> None:
        """Handle SIGTERM: end the tuner and close its agent."""

        async def close_agent() -> None:
            if self._tuner_task and self.agent:
                self._tuner_task.cancel()
                await self.agent.close()
            self.has_terminated = True

        if self.process.is_alive:
            self.process.schedule_call(0.0, lambda: self.process.start_service(close_agent()))

    def destroy(self) -> None:
        self._is_destroyed = True
        self.kill_process()
        self.kill_watchdog()

    def kill_process(self) -> None:
        super().kill_process()
        if self.agent:
            self.agent.terminate()
        self.agent = None

    async def run_process(self, rng: random.Random) -> None:
        client, self._tuner_task = self.plant_client, asyncio.current_task()
        self.agent = agent = VirtualAgent(
            self.id,
            apply=client.apply if self.loop.parameters else None,
            read=client.read_channels,
            read_parameters=client.read_back if self.has_readback else None,
            max_apply_seconds=MAX_APPLY_SECONDS,
            reports_trials=self.reports_trials,
            reports_objective=self.reports_objective,
            clock=self,
            connector=SimulatedConnector(self._network, self.process, self._servers, rng),
            marker_storage=self.marker_storage,
            rng=rng,
        )
        agent.batching_process = self.process if self.batches_reads else None
        self._next_trial_start = math.inf
        self._history = agent.install_lazy_history(self._record_explored_trials)
        await agent.start()
        policy = TunerPolicy(self.loop, self._reactive, self._converged, rng)
        while self.loop.parameters:
            async with agent.trial() as trial:
                now, reactive = self.event_loop.now, self._reactive
                if trial.alignment_seconds:
                    self.waits.append(WaitRow(now - trial.alignment_seconds / self.clock_rate, now, self.id))
                if reactive or agent.is_near_train:
                    reading = self._plant.read_channels(self.id, now)[reactive.channel] if reactive else None
                    values = policy.choose_values(reading, now)
                    self._plant.write_parameters(self.id, values, now)
                    agent.record_parameters(values)
                    await asyncio.sleep(self._trial_seconds)
                else:
                    await self._explore_until_interrupted(agent)
                if self.stalled_until > self.event_loop.now:
                    await asyncio.sleep(self.stalled_until - self.event_loop.now)

    async def _explore_until_interrupted(self, agent: VirtualAgent) -> None:
        """Run consecutive trials as one, up to the first trial boundary after the agent acts.

        The plant draws their parameters when it needs them, so an idle loop causes no events.
        """
        client, process, start = self.plant_client, self.process, self.event_loop.now
        initial_call_count = self._initial_call_count = client.call_count

        def check_agent() -> None:
            if agent.is_held or agent.is_near_train or client.call_count != initial_call_count:
                self._interruption.set()

        self._plant.start_exploration(self.id, start)
        agent.record_parameters(client.read_parameters())
        self._history.append_unknown_entry(self.get_time())
        self._next_trial_start = start
        self._interruption.clear()
        process.after_callback = check_agent
        await self._interruption.wait()
        process.after_callback = None
        remaining_seconds = (start - _TRIAL_END_MARGIN_SECONDS - self.event_loop.now) % self._trial_seconds
        await asyncio.sleep(remaining_seconds * process.timer_rate)
        self._record_explored_trials(self._history.needed_since)
        self._next_trial_start = math.inf
        if client.call_count == initial_call_count:
            agent.record_merged_trials(client.read_parameters(), self.get_time() - self._trial_seconds)

    def _record_explored_trials(self, local_since: float) -> None:
        """Add the current exploration's trials, from the local time `local_since` on, to `_history`."""
        now, start = self.event_loop.now, self._next_trial_start
        since = (local_since - self.clock_offset) / self.clock_rate
        if max(since, start) > now or self.plant_client.call_count != self._initial_call_count:
            return
        if (skipped_count := (since - start) // self._trial_seconds) > 0:
            self._history.append_unknown_entry(self.clock_offset + self.clock_rate * start)
            start += skipped_count * self._trial_seconds
        local_starts, middles = [], []
        while start < now:
            local_starts.append(self.clock_offset + self.clock_rate * start)
            middles.append(start + self._trial_seconds / 2)
            start += self._trial_seconds
        if middles:
            middles[-1] = min(middles[-1], now)
            self._history.append_entries(local_starts, self._plant.read_parameter_series(self.id, middles))
        self._next_trial_start = start
