"""Real coordinators in virtual time, with rounds and agents that a test scripts."""

import asyncio
import inspect
import itertools
import random
from collections import defaultdict

from vantra.coordinator.node import Coordinator
from vantra.coordinator.safety.stop_storage import MemoryStopStorage
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.protocol import messages
from vantra.protocol.records import AppliedPulse
from vantra.protocol.rounds import Experiment, Hold, Pulse, RoundPlan
from vantra.simulation.virtual.event_loop import VirtualEventLoop
from vantra.store.interface import Put, StoreFullError, StoreUnavailableError
from vantra.store.items import ItemStore
from vantra.store.leases import LeaseRepository
from vantra.store.memory import MemoryStore
from vantra.store.rounds import RoundRepository

UNIX_ORIGIN = 1_800_000_000.0


def get_loop_time():
    return asyncio.get_running_loop().time()


def build_loop(loop_id, *resources):
    return Loop(loop_id, resources, (Channel("load"),), {"setpoint": Parameter(10, 20, 30)})


def build_fleet(*extra_loops, **settings):
    """`a` and `b` share `r1`, `b` and `c` share `r2`, and `d` is alone on `r3`."""
    loops = (build_loop("a", "r1"), build_loop("b", "r1", "r2"), build_loop("c", "r2"), build_loop("d", "r3"))
    return Fleet(tuple(map(Resource, ("r1", "r2", "r3"))), (*loops, *extra_loops), Settings(**settings))


class SkewedClock:
    speed = 1.0

    def __init__(self, origin, rate):
        self.origin, self.rate = origin, rate

    def get_time(self):
        return self.origin + self.rate * get_loop_time()


class StoreLink:
    """One node's access to the store, with latency and faults."""

    def __init__(self, store, rng):
        self.store, self.rng = store, rng
        self.connected = asyncio.Event()
        self.connected.set()
        self.is_full = False
        self.latency_range = (0.001, 0.01)  # Of a request, in seconds.
        self.reaches_peers = True
        self.watch_delays = {}  # By prefix.
        self.timed_out_prefix = None  # The next write below it times out, and is kept in `timed_out_write`.
        self.timed_out_write = None
        self.requests = []

    def __getattr__(self, name):
        async def read(key, **options):
            await self.transmit_request(str(key))
            return await getattr(self.store, name)(key, **options)

        return read

    async def transmit_request(self, keys):
        self.requests.append(keys)
        await asyncio.sleep(self.rng.uniform(*self.latency_range))
        if not self.connected.is_set():
            await asyncio.sleep(1)
            raise StoreUnavailableError("the link is cut")

    async def commit(self, compares, operations):
        await self.transmit_request(str([operation.key for operation in operations]))
        if self.is_full and any(isinstance(operation, Put) for operation in operations):
            raise StoreFullError("the quota is exhausted")
        if self.timed_out_prefix and any(x.key.startswith(self.timed_out_prefix) for x in operations):
            self.timed_out_prefix, self.timed_out_write = None, (compares, operations)
            raise StoreUnavailableError("the write timed out")
        return await self.store.commit(compares, operations)

    async def watch(self, prefix, after_revision):
        async for changes in self.store.watch(prefix, after_revision):
            await asyncio.sleep(self.watch_delays.get(prefix) or self.rng.uniform(0.001, 0.01))
            await self.connected.wait()
            yield changes


class PeerLink:
    """One node's requests to the others. A node that is cut off from the store is cut off from them too."""

    def __init__(self, cluster, index):
        self.cluster, self.index = cluster, index
        self.node_name = f"node-{index}"
        self.peer_names = [f"node-{other}" for other in range(3) if other != index]

    async def send_request(self, node_name, method_name, data):
        cluster, index = self.cluster, int(node_name.removeprefix("node-"))
        await asyncio.sleep(0.001)
        if index not in cluster.nodes or not all(
            cluster.links[x].connected.is_set() and cluster.links[x].reaches_peers
            for x in (self.index, index)
        ):
            raise StoreUnavailableError("the node is unreachable")
        node = cluster.nodes[index]
        task = node.tasks.start_task(node.peers.handle_request(method_name, data))
        await asyncio.wait([task])
        if task.cancelled():
            raise StoreUnavailableError("the node has crashed")
        return task.result()


class CoordinatorWithoutPlanner(Coordinator):
    async def drive_sweeps(self, leadership):
        pass


class ScriptedAgent:
    """Records what it receives, and acknowledges it while `is_acknowledging`."""

    def __init__(self, node, authorized_loop=None):
        self.received = []
        self.is_closed = False
        self.is_acknowledging = True
        self.connection = node.open_session(self.receive_message, self.record_close, authorized_loop)
        self.send_message = self.connection.handle_message

    def record_close(self):
        self.is_closed = True

    def receive_message(self, message):
        self.received.append(message)
        match message:
            case messages.Welcome():
                reply = messages.WelcomeReceived(message.version)
            case messages.StopState():
                reply = messages.StopConfirmed(message.stop_ids, message.version)
            case messages.Assignment() | messages.CancelRound():
                reply = messages.RoundReceived(message.round_id, isinstance(message, messages.CancelRound))
            case _:
                return
        if self.is_acknowledging:
            asyncio.get_running_loop().call_soon(self.send_message, reply)

    def list_messages(self, message_type):
        return [message for message in self.received if isinstance(message, message_type)]

    async def send_request(self, message):
        """Return the reply to a lease request, or None if there is none within 0.1 s."""
        reply_type = messages.LeaseGranted | messages.LeaseDenied | messages.LeaseClosed
        count = len(self.list_messages(reply_type))
        self.send_message(message)
        await asyncio.sleep(0.1)
        return next(iter(self.list_messages(reply_type)[count:]), None)

    async def acquire_lease(self, experiment):
        return await self.send_request(messages.AcquireLease(experiment.id))

    async def release_lease(self, experiment, token, **fields):
        """Release with the planned pulses, unless `fields` says otherwise."""
        fields.setdefault(
            "pulses", tuple(AppliedPulse(p.start, p.start, p.end, p.end) for p in experiment.pulses)
        )
        return await self.send_request(messages.ReleaseLease(experiment.id, token, **fields))


class ScriptedCluster:
    def __init__(self):
        self.store = MemoryStore()
        self.nodes, self.links, self.tasks = {}, {}, {}
        self.storages = defaultdict(MemoryStopStorage)
        self.item_stores = defaultdict(ItemStore)
        self.wall_clock_error = 0.0
        self.rng = random.Random(1)
        self.round_ids = itertools.count(1)

    def get_unix_time(self):
        return UNIX_ORIGIN + get_loop_time() + self.wall_clock_error

    def get_clock(self):
        return next(iter(self.nodes.values())).service_clock

    def list_leaders(self):
        return [index for index, node in self.nodes.items() if node.is_leader]

    def start_node(self, index, clock=None, wall_clock_error=0.0, **options):
        self.links[index] = StoreLink(self.store, self.rng)
        self.nodes[index] = CoordinatorWithoutPlanner(
            f"node/{index}",
            self.links[index],
            clock or SkewedClock(self.rng.uniform(0, 1e6), self.rng.uniform(0.9996, 1.0004)),
            random.Random(self.rng.random()),
            get_unix_time=lambda: self.get_unix_time() + wall_clock_error,
            stop_storage=self.storages[index],
            peer_transport=PeerLink(self, index),
            item_store=self.item_stores[index],
            **options,
        )
        self.tasks[index] = asyncio.create_task(self.nodes[index].run())

    async def start_nodes(self, **options):
        for index in range(3):
            self.start_node(index, **options)
        async with asyncio.timeout(10):
            for node in self.nodes.values():
                await node.wait_until_ready()

    async def start_fleet(self, fleet=None):
        await self.start_nodes()
        await self.nodes[0].fleets.apply_fleet(fleet or build_fleet())
        await asyncio.sleep(1)

    async def crash_nodes(self, *indices):
        for index in indices or list(self.nodes):
            task = self.tasks.pop(index)
            task.cancel()
            await asyncio.wait([task])
            if not task.cancelled():
                task.result()
            assert self.nodes.pop(index).tasks.failure_count == 0

    async def connect_agent(self, index, loop_id, incarnation="first", **fields):
        agent = ScriptedAgent(self.nodes[index])
        agent.send_message(messages.Hello(loop_id, incarnation, **fields))
        await asyncio.sleep(0.2)
        return agent

    async def save_round(
        self, *senders, delay=20.0, duration=60.0, required_loops=(), covariate_loops=(), **fields
    ):
        """Save a round in which `senders` push at the same time, and return their experiments."""
        round_id, now = next(self.round_ids), self.get_clock().get_time()
        pulses = (Pulse(now + delay, now + delay + duration, 0),)
        experiments = tuple(
            Experiment(f"{round_id}-{index}", sender, pulses, **fields)
            for index, sender in enumerate(senders)
        )
        end = now + 2 * delay + duration + 60
        holds = tuple(
            Hold(loop_id, now, end, required_loops=required_loops, covariate_loops=covariate_loops)
            for loop_id in next(iter(self.nodes.values())).fleets.topology.loops
            if loop_id not in covariate_loops
        )
        self.plan = RoundPlan(round_id, 1, now, end, holds, experiments)
        assert await RoundRepository(self.store).save_round(self.plan, 1)
        await asyncio.sleep(0.2)
        return experiments

    async def cancel_round(self):
        assert await RoundRepository(self.store).cancel_round(self.plan.id, self.get_clock().get_time())

    async def read_lease(self, experiment):
        record = await LeaseRepository(self.store).read_record(experiment.id)
        return record and record.lease

    async def sleep_until(self, service_time):
        await self.get_clock().sleep_until(service_time)


def run_on_cluster(test):
    """Run an asynchronous test in virtual time, with a `ScriptedCluster` as its first argument."""

    async def run_test(arguments):
        cluster = ScriptedCluster()
        try:
            async with asyncio.timeout(20_000):
                await test(cluster, **arguments)
        finally:
            await cluster.crash_nodes()

    def wrapper(**arguments):
        VirtualEventLoop().run_main(run_test(arguments))

    wrapper.__signature__ = inspect.Signature(list(inspect.signature(test).parameters.values())[1:])
    return wrapper
