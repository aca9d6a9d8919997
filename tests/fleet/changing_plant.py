"""Real agents and coordinators in virtual time, on a plant whose fleet and responses a test changes."""

import asyncio
import functools
import math
import random

import msgspec

from examples.plants.runner import create_deployment
from vantra import AsyncAgent
from vantra.agent.marker import MemoryMarkerStorage
from vantra.coordinator.alerts.tracker import UPDATE_INTERVAL_SECONDS, AlertTracker
from vantra.fleet.loading import parse_fleet
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.sweeps import PairScope
from vantra.simulation.virtual.event_loop import Process
from vantra.simulation.virtual.network import SimulatedConnector
from vantra.simulation.virtual.runner import run_strictly, start_diagnosis
from vantra.store.interface import Compare

HOUR = 3600.0
MAX_SCRIPT_SECONDS = 240 * HOUR
FULL_RANGE = (-1.0, 1.0)
GAIN = 20.0  # In noise units.


def build_parameter():
    return {"low": -1, "neutral": 0, "high": 1}


def build_channel(channel_id="heat"):
    return {"id": channel_id, "goal": "minimize", "unit": "kW", "max_lag_seconds": 0}


class ChangingPlant:
    """`sender` raises the first channel of `first`, and none of `second`. Tests edit the attributes."""

    def __init__(self):
        self.deployment = create_deployment(1)
        self.loops = {
            "sender": {"id": "sender", "resources": ["r"], "parameters": {"load": build_parameter()}},
            **{x: {"id": x, "resources": ["r"], "channels": [build_channel()]} for x in ("first", "second")},
        }
        self.fleet = {"resources": [{"id": "r"}], "settings": {}}
        self.effects = {"first": lambda load: GAIN * load, "second": lambda load: 0.0}
        self.channel_effects = {}  # Further effects, by channel id.
        self.scales = {"first": 1.0, "second": 1.0}  # The channels' unit per noise unit.
        self.load = 0.0  # The value of the sender's first parameter.
        self.min_load = -math.inf  # The actuator stops there.
        self.values = {}  # Of all of its parameters.
        self.offline_loops = set()
        self.has_readback = False  # Of the sender's parameters.
        self.is_recording = True  # Otherwise the values of the tuners' trials are unknown.
        self.agents = {}
        self.tuner_tasks = {}
        self.send_request = self.deployment.retry_request
        self._rng = random.Random(0)

    def get_channel(self, receiver):
        return self.loops[receiver]["channels"][0]

    def add_slow_channel(self, receiver, min_effect=0.3):
        """No loop moves it, but clearing it takes several holds, during which the pair stays open."""
        self.loops[receiver]["channels"].append(build_channel("slow") | {"min_effect_absolute": min_effect})

    def get_range(self, parameter="load"):
        return self.agents["sender"].narrow_range(parameter, *FULL_RANGE)

    def build_fleet(self, omitted_loops=()):
        loops = [loop for loop in self.loops.values() if loop["id"] not in omitted_loops]
        return parse_fleet(msgspec.json.encode(self.fleet | {"loops": loops}))

    def run_script(self, script):
        async def run_main():
            for host in self.deployment.hosts.values():
                host.start_process()
            await self.deployment.wait_until(lambda: all(x.is_ready for x in self.deployment.nodes), "start")
            await self.apply_fleet()
            for loop_id in sorted(self.loops.keys() - self.offline_loops):
                self.start_tuner(loop_id)
            await asyncio.sleep(60)
            async with asyncio.timeout(MAX_SCRIPT_SECONDS):
                await script()

        run_strictly(self.deployment.event_loop, run_main())

    def start_tuner(self, loop_id, **agent_options):
        process = Process(self.deployment.event_loop, loop_id)
        process.start_service(self._run_tuner(loop_id, process, agent_options))

    async def apply_fleet(self, omitted_loops=()):
        fleet = self.build_fleet(omitted_loops)
        update = await self.send_request(lambda node: node.fleets.apply_fleet(fleet))
        while (await self.send_request(lambda node: node.fleets.load_current())).version < update.version:
            await asyncio.sleep(5)
        await asyncio.sleep(60)

    async def change_unit(self, receiver, unit, scale):
        self.scales[receiver], self.get_channel(receiver)["unit"] = scale, unit
        await self.apply_fleet()

    async def finish_sweep(self, sweep):
        sweep = await self.deployment.wait_for_sweep(sweep, self.deployment.event_loop.now + 200 * HOUR)
        assert sweep.state.is_finished
        return sweep

    async def run_sweep(self):
        return await self.finish_sweep(await self.deployment.start_sweep())

    async def run_retest(self, receiver):
        scope = PairScope(pairs=(("sender", receiver),))
        return await self.finish_sweep(await self.send_request(lambda node: node.sweeps.retest_pairs(scope)))

    async def run_diagnosis(self, **fields):
        await self.finish_sweep(await start_diagnosis(self.deployment, DiagnosisRequest(**fields)))
        await asyncio.sleep(60)

    async def remove_harm(self):
        """Run a sweep and a diagnosis, and wait until the tuner's trials have ended the alerts."""
        await self.run_sweep()
        assert await self.list_alerts()
        await self.run_diagnosis()
        await asyncio.sleep(HOUR)
        assert await self.list_alerts() == []

    async def load_state(self, receiver):
        return (await self.send_request(lambda node: node.receivers.load_receiver(receiver))).state

    async def pause_with_evidence(self, receiver):
        """Pause the active sweep once only the slow channel keeps the pair open."""
        async with asyncio.timeout(24 * HOUR):
            while not (
                (state := await self.load_state(receiver))
                and state.open_senders
                and [x.channel for x in state.estimates.values()] == ["slow"]
            ):
                await asyncio.sleep(30)
        sweep = await self.send_request(lambda node: node.sweeps.pause_sweep())
        await asyncio.sleep(HOUR)
        assert (await self.get_pair(receiver)).is_open
        return sweep

    async def resume_sweep(self):
        return await self.finish_sweep(await self.send_request(lambda node: node.sweeps.resume_sweep()))

    async def get_pair(self, receiver, **options):
        return await self.send_request(lambda node: node.maps.get_pair("sender", receiver, **options))

    async def get_limit(self):
        return (await self.send_request(lambda node: node.diagnoses.list_limits()))[0]

    async def count_changes(self):
        return (await self.send_request(lambda node: node.maps.list_changes())).kind_counts

    async def list_alerts(self, clock_offset=0.0):
        """Update the stored alerts, and return the kind and the receiver of those that fire."""
        node, event_loop = self.deployment.nodes[0].coordinator, self.deployment.event_loop
        tracker = AlertTracker(
            node.store, node.snapshots, Compare("absent", 0), lambda: event_loop.now + clock_offset
        )
        task = asyncio.create_task(tracker.run())
        await asyncio.sleep(2 * UPDATE_INTERVAL_SECONDS)
        task.cancel()
        identities = (x.identity for group in tracker.alerts.values() for x in group if x.resolved_at is None)
        return sorted((x.kind.value, x.receiver) for x in identities)

    def _apply_values(self, values):
        self.values |= values
        self.load = next(iter(values.values()), self.load) if "load" not in values else values["load"]
        self.load = max(self.load, self.min_load)

    def _read_parameters(self):
        return {x: self.values.get(x, 0.0) for x in self.loops["sender"]["parameters"]} | {"load": self.load}

    def _read_channels(self, loop_id):
        readings = {x["id"]: self._rng.gauss(100, 1) for x in self.loops[loop_id].get("channels", ())}
        for name in readings.keys() & self.channel_effects.keys():
            readings[name] += self.channel_effects[name](self.load)
        for name in list(readings)[:1]:
            readings[name] = self.scales[loop_id] * (readings[name] + self.effects[loop_id](self.load))
        return readings

    async def _run_tuner(self, loop_id, process, agent_options):
        self.tuner_tasks[loop_id] = asyncio.current_task()
        deployment, rng = self.deployment, random.Random(loop_id)
        async with AsyncAgent(
            loop_id,
            apply=self._apply_values,
            read=functools.partial(self._read_channels, loop_id),
            read_parameters=self._read_parameters if self.has_readback and loop_id == "sender" else None,
            max_apply_seconds=0,
            clock=deployment.event_loop,
            rng=rng,
            connector=SimulatedConnector(deployment.network, process, deployment.nodes, rng),
            marker_storage=MemoryMarkerStorage(),
            **agent_options,
        ) as agent:
            self.agents[loop_id] = agent
            while self.loops[loop_id].get("parameters") and "sender" not in self.agents:  # See `get_range`.
                await asyncio.sleep(1)
            while True:
                async with agent.trial():
                    values = {
                        name: rng.uniform(*self.get_range(name))
                        for name in self.loops[loop_id].get("parameters", ())
                    }
                    self._apply_values(values)
                    if self.is_recording:
                        agent.record_parameters(values)
                    else:
                        agent.record_unresolved_write()
                    await asyncio.sleep(15)
