"""A process that runs many simulated tuners, each with its own agent and connection."""

import asyncio
import os
import random
from collections import defaultdict
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import BinaryIO

import aiohttp
import msgspec

from vantra import AsyncAgent
from vantra.agent.endpoints import create_ssl_context
from vantra.agent.marker import MemoryMarkerStorage
from vantra.agent.websocket import WebSocketConnector
from vantra.clock import MonotonicClock, sleep_for
from vantra.fleet.model import Loop, Settings
from vantra.simulation.change_operator import CLOSE_TIMEOUT_SECONDS, RECONNECTION_TIMEOUT_SECONDS
from vantra.simulation.live.child import (
    INITIAL_MEASUREMENT_COUNT,
    PEER_START_TIMEOUT_SECONDS,
    LagMonitor,
    collect_new_garbage,
    run_child,
    synchronize_clock,
)
from vantra.simulation.live.message_log import RecordingConnector
from vantra.simulation.live.messages import (
    Address,
    EndTuner,
    HostReport,
    ReadTunerEvents,
    RemoveLoop,
    Results,
    StartTuner,
    TunerEvent,
    TunerEvents,
)
from vantra.simulation.live.plant_client import PlantClient
from vantra.simulation.live.plant_clock import PlantClock
from vantra.simulation.live.rpc import ClientConnection
from vantra.simulation.scenario import ConvergedTuner, ReactiveTuner
from vantra.simulation.tuner import TunerPolicy

# Real seconds.
REPORT_SECONDS = 0.5
# Faster starts make TLS handshakes time out, which distributes the agents unevenly over the nodes.
AGENT_START_INTERVAL_SECONDS = 0.025

DEFAULT_MAX_APPLY_SECONDS = 60.0
CONNECTION_POLL_PLANT_SECONDS = 1.0


class TunerSettings(msgspec.Struct, frozen=True):
    loop: Loop
    credential: str
    reactive: ReactiveTuner | None
    converged: ConvergedTuner | None
    reports_trials: bool
    has_readback: bool
    is_added_later: bool = False  # It starts at its `StartTuner` event.


class HostSettings(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    tuners: list[TunerSettings]
    fleet_settings: Settings
    plant_address: Address
    endpoints: list[str]
    ca_file: str | None
    seed: int
    speed: float
    clock_offset: float
    state_directory: str | None  # None keeps the agents' markers in memory.
    message_log: str | None


class TunerHost:
    def __init__(
        self,
        settings: HostSettings,
        connection: ClientConnection,
        session: aiohttp.ClientSession,
        message_log: BinaryIO | None,
    ) -> None:
        self._settings = settings
        self._connection = connection
        self._session = session
        self._message_log = message_log
        self._ssl_context = create_ssl_context(settings.ca_file) if settings.ca_file else None
        self._clock = MonotonicClock(settings.speed)
        self._plant_clock = PlantClock(self._clock, settings.clock_offset)
        self._plant = PlantClient(connection, self._clock)
        self._lag_monitor = LagMonitor()
        self._tuners = {tuner.loop.id: tuner for tuner in settings.tuners}
        self._agents: dict[str, AsyncAgent] = {}
        self._end_requests: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)

    async def run(self) -> None:
        await synchronize_clock(self._plant_clock, self._connection, INITIAL_MEASUREMENT_COUNT)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._lag_monitor.run())
            events = await self._read_events(0, min_count=0)
            last_events = {event.loop: event for event in events}
            for loop_id, tuner in self._tuners.items():
                event = last_events.get(loop_id)
                if isinstance(event, RemoveLoop) or (tuner.is_added_later and event is None):
                    continue
                if isinstance(event, EndTuner):
                    self._end_requests[loop_id].set()
                group.create_task(self._run_loop(tuner))
                await asyncio.sleep(AGENT_START_INTERVAL_SECONDS)
            group.create_task(self._follow_events(group, len(events)))
            await self._report_status()

    async def _read_events(self, offset: int, min_count: int) -> list[TunerEvent]:
        return (await self._connection.send_request(ReadTunerEvents(offset, min_count), TunerEvents)).events

    async def _follow_events(self, group: asyncio.TaskGroup, offset: int) -> None:
        while True:
            events = await self._read_events(offset, min_count=1)
            offset += len(events)
            for event in (event for event in events if event.loop in self._tuners):
                if isinstance(event, StartTuner):
                    group.create_task(self._run_loop(self._tuners[event.loop]))
                elif isinstance(event, EndTuner):
                    self._end_requests[event.loop].set()

    async def _run_loop(self, tuner: TunerSettings) -> None:
        """Run the tuner until it is to end, and then close its agent and remove its loop from the plant."""
        loop_id, clock = tuner.loop.id, self._clock
        agent = self._agents[loop_id] = self._create_agent(tuner)
        async with asyncio.TaskGroup() as group:
            tuner_task = group.create_task(self._run_tuner(agent, tuner))
            await self._end_requests[loop_id].wait()
            deadline = clock.get_time() + RECONNECTION_TIMEOUT_SECONDS
            while not agent.is_connected and clock.get_time() < deadline:
                await sleep_for(clock, CONNECTION_POLL_PLANT_SECONDS)
            tuner_task.cancel()
            await asyncio.wait(
                [group.create_task(agent.close())], timeout=CLOSE_TIMEOUT_SECONDS / clock.speed
            )
            await self._connection.send_request(RemoveLoop(loop_id), Results)
        del self._agents[loop_id]

    def _create_agent(self, tuner: TunerSettings) -> AsyncAgent:
        settings, loop, plant, log = self._settings, tuner.loop, self._plant, self._message_log
        connector = WebSocketConnector(
            settings.endpoints, tuner.credential, self._ssl_context, session=self._session
        )
        max_apply_seconds = loop.max_apply_seconds or DEFAULT_MAX_APPLY_SECONDS
        return AsyncAgent(
            loop.id,
            apply=partial(plant.write_actuation, loop.id, max_apply_seconds),
            read=partial(plant.read_channels, loop.id),
            read_parameters=partial(plant.read_parameters, loop.id) if tuner.has_readback else None,
            max_apply_seconds=max_apply_seconds,
            reports_trials=tuner.reports_trials,
            state_directory=settings.state_directory,
            clock=self._clock,
            connector=RecordingConnector(connector, loop.id, self._plant_clock, log) if log else connector,
            marker_storage=None if settings.state_directory else MemoryMarkerStorage(),
        )

    async def _run_tuner(self, agent: AsyncAgent, tuner: TunerSettings) -> None:
        loop, clock, plant = tuner.loop, self._clock, self._plant
        rng = random.Random(f"{self._settings.seed}/tuner/{loop.id}")
        policy = TunerPolicy(loop, tuner.reactive, tuner.converged, rng)
        trial_seconds = loop.get_trial_seconds(self._settings.fleet_settings)
        await agent.start()
        # The first trial is shorter, which gives each loop its own offset.
        duration = rng.uniform(0, trial_seconds)
        reading = None
        while loop.parameters:
            async with agent.trial() as trial:
                values = policy.choose_values(reading, clock.get_time())
                write = plant.write_trial(loop.id, values)
                agent.record_parameters(values)
                wait = (
                    plant.record_wait(loop.id, trial.alignment_seconds) if trial.alignment_seconds else write
                )
                await sleep_for(clock, duration)
                await write
                await wait
                if tuner.reactive:
                    reading = (await plant.read_channels(loop.id))[tuner.reactive.channel]
            duration = trial_seconds

    async def _report_status(self) -> None:
        while True:
            connected_count = sum(agent.is_connected for agent in self._agents.values())
            report = HostReport(
                self._settings.name, os.getpid(), connected_count, self._lag_monitor.lag_seconds
            )
            await self._connection.send_request(report, Results)
            await synchronize_clock(self._plant_clock, self._connection, 1)
            collect_new_garbage()
            await asyncio.sleep(REPORT_SECONDS)


async def run_host(settings: HostSettings) -> None:
    connection = await ClientConnection.connect(settings.plant_address, PEER_START_TIMEOUT_SECONDS)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        # Unbuffered, so that a killed host loses no row.
        with (
            Path(settings.message_log).open("ab", buffering=0)
            if settings.message_log
            else nullcontext() as log
        ):
            await TunerHost(settings, connection, session, log).run()


if __name__ == "__main__":
    run_child(HostSettings, run_host)
