"""A scripted coordinator and a recording plant, around one agent."""

import asyncio
import functools
import math
import random
from pathlib import Path
from typing import NamedTuple

from vantra import AsyncAgent
from vantra.agent.marker import MemoryMarkerStorage
from vantra.agent.watchdog import Watchdog
from vantra.fleet.model import Channel, Loop, Parameter, Settings
from vantra.protocol import messages
from vantra.protocol.rounds import Experiment, Hold, Pulse
from vantra.simulation.virtual.event_loop import VirtualEventLoop

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "joining"
SERVICE_OFFSET = 1_800_000_000.0
LOW, TUNED, NEUTRAL, HIGH = 16.0, 17.0, 18.0, 22.0
LOOP = Loop("cooling-7", ("chw-0",), (Channel("temperature"),), {"setpoint": Parameter(LOW, NEUTRAL, HIGH)})
SETTINGS = Settings()
HOLD_START, PULSE_START, PULSE_END, HOLD_END = 1000.0, 1100.0, 1300.0, 1600.0


def use_virtual_time(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        VirtualEventLoop().run_main(test(*arguments, **keywords))

    return run_test


def get_time():
    return asyncio.get_running_loop().time()


async def sleep_until(time):
    await asyncio.sleep(time - get_time())


async def wait_until(predicate):
    async with asyncio.timeout(90):
        while not predicate():
            await asyncio.sleep(0.02)


class LocalClock:
    speed = 1.0

    def __init__(self, rate=1.0):
        self.rate = rate
        self.origin = 5000.0

    def get_time(self):
        return self.origin + get_time() * self.rate


class Write(NamedTuple):
    time: float
    value: float
    token: int | None


class Plant:
    def __init__(self):
        self.writes = [Write(-math.inf, TUNED, None)]
        self.temperature = 20.0

    def apply(self, actuation):
        self.writes.append(Write(get_time(), actuation["setpoint"], actuation.token))

    def read(self):
        return {"temperature": self.temperature}

    def read_parameters(self):
        return {"setpoint": self.writes[-1].value}

    def get_value_at(self, time):
        return [write.value for write in self.writes if write.time <= time][-1]

    def list_values(self, since=100.0):
        return [write.value for write in self.writes if write.time >= since]


class QueueConnection:
    def __init__(self, service):
        self.service = service
        self.queue = asyncio.Queue()

    def send(self, message):
        message = messages.decode_agent_message(messages.encode_message(message))
        asyncio.get_running_loop().call_later(0.01, self.service.handle_message, self, message)

    def deliver_message(self, message):
        asyncio.get_running_loop().call_later(0.01, self.queue.put_nowait, message)

    async def receive(self):
        if (message := await self.queue.get()) is None:
            raise ConnectionResetError
        return message

    def close(self):
        self.queue.put_nowait(None)


class ScriptedService:
    """Grants every lease and acknowledges every report. Times in its interface are relative."""

    def __init__(self, loop=LOOP, settings=SETTINGS, get_time=get_time):
        self.welcome = messages.Welcome(loop, settings, accepts_trials=True)
        self.get_time = get_time
        self.is_reachable = True
        self.received = []
        self.ignored_types = ()
        self.busy_until = -math.inf
        self.tokens = {}
        self.timeline = 0
        self.clock_step = 0.0
        self.connection = None

    async def connect(self):
        if not self.is_reachable:
            raise ConnectionRefusedError
        return QueueConnection(self)

    async def close(self):
        pass

    def disconnect_agent(self):
        self.is_reachable = False
        self.connection.close()

    def send_message(self, message):
        self.connection.deliver_message(message)

    def assign_round(
        self, *pulse_lists, round_id=1, hold=(HOLD_START, HOLD_END), neighbors=(), amplitude=1.0, report=None
    ):
        experiments = tuple(
            Experiment(
                f"{round_id}-{index}",
                LOOP.id,
                tuple(
                    Pulse(start + SERVICE_OFFSET, end + SERVICE_OFFSET, k % 2)
                    for k, (start, end) in enumerate(pulses)
                ),
                amplitude,
            )
            for index, pulses in enumerate(pulse_lists)
        )
        plan = hold and Hold(LOOP.id, hold[0] + SERVICE_OFFSET, hold[1] + SERVICE_OFFSET)
        windows = tuple((start + SERVICE_OFFSET, end + SERVICE_OFFSET) for start, end in neighbors)
        report_window = report and (report[0] + SERVICE_OFFSET, report[1] + SERVICE_OFFSET)
        self.send_message(
            messages.Assignment(round_id, plan, experiments, windows, report_window=report_window)
        )

    def list_messages(self, message_type):
        return [message for _, message in self.received if isinstance(message, message_type)]

    def list_times(self, message_type):
        return [time for time, message in self.received if isinstance(message, message_type)]

    def list_observations(self):
        return [message.observation for message in self.list_messages(messages.SubmitObservation)]

    def list_void_reasons(self):
        return [release.void_reason for release in self.list_messages(messages.ReleaseLease)]

    def handle_message(self, connection, message):
        if not self.is_reachable:
            return
        self.received.append((self.get_time(), message))
        if isinstance(message, messages.Hello) and not message.is_watchdog:
            self.connection = connection
        if not isinstance(message, self.ignored_types) and (reply := self.build_reply(message)):
            connection.deliver_message(reply)

    def build_reply(self, message):
        now = self.get_time() + SERVICE_OFFSET + self.clock_step
        match message:
            case messages.Hello():
                return self.welcome
            case messages.ClockRequest(local_time):
                return messages.ClockReply(local_time, now, 0.0, self.timeline)
            case messages.AcquireLease(experiment_id) if self.get_time() < self.busy_until:
                return messages.LeaseDenied(experiment_id, is_retryable=True)
            case messages.AcquireLease(experiment_id) | messages.RenewLease(experiment_id):
                token = self.tokens.setdefault(experiment_id, len(self.tokens) + 1)
                settings = self.welcome.settings
                return messages.LeaseGranted(
                    experiment_id, token, now + settings.lease_seconds, settings.trial_seconds
                )
            case messages.ReleaseLease(experiment_id):
                return messages.LeaseClosed(experiment_id)
            case messages.SubmitObservation(observation):
                return messages.ObservationProcessed(observation.round_id)


class Harness:
    def __init__(self, loop=LOOP, settings=SETTINGS, plant=None, storage=None):
        self.service = ScriptedService(loop, settings)
        self.plant = plant or Plant()
        self.storage = storage or MemoryMarkerStorage()
        self.clock = LocalClock()
        self.rng = random.Random(1)

    async def start_agent(self, **options):
        self.agent = AsyncAgent(
            LOOP.id,
            **{"apply": self.plant.apply, "read": self.plant.read, **options},
            clock=self.clock,
            connector=self.service,
            marker_storage=self.storage,
            rng=self.rng,
        )
        await self.agent.start()

    async def apply_tuned_value(self):
        async with self.agent.trial():
            self.plant.writes.append(Write(get_time(), TUNED, None))
            self.agent.record_parameters({"setpoint": TUNED})


async def start_harness(loop=LOOP, settings=SETTINGS, plant=None, storage=None, **options):
    harness = Harness(loop, settings, plant, storage)
    await harness.start_agent(**options)
    await harness.apply_tuned_value()
    return harness


def start_watchdog(harness, **options):
    watchdog = Watchdog(
        LOOP.id,
        **{"apply": harness.plant.apply, **options},
        marker_storage=harness.storage,
        clock=harness.clock,
        connector=harness.service,
    )
    harness.watchdog_task = asyncio.create_task(watchdog.run())


async def start_push(*arguments, **options):
    """Return a harness 50 s into a pulse."""
    harness = await start_harness(*arguments, **options)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 50)
    assert harness.plant.get_value_at(get_time()) == HIGH
    return harness
