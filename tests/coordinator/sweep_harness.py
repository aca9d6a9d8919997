"""A small fleet with real coordinators, agents and detection, in virtual time."""

import asyncio

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.protocol.views import MAX_PAGE_SIZE, PairStatus
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario
from vantra.simulation.virtual.deployment import Deployment, export_verdicts
from vantra.simulation.virtual.runner import run_strictly

HOUR = 3600.0
DAY = 24 * HOUR


def build_loop(loop_id, resource="feed", **fields):
    defaults = {
        "channels": (Channel("draw", goal="minimize"),),
        "parameters": {"cap": Parameter(0.0, 1.0, 2.0)},
    }
    return Loop(loop_id, (resource,), **(defaults | fields))


def build_fleet(loops, **settings):
    resources = sorted({resource for loop in loops for resource in loop.resources})
    return Fleet(tuple(map(Resource, resources)), tuple(loops), Settings(**settings))


class SweepHarness(Deployment):
    """Loop "a" raises the channel of loop "b"; no other pair is coupled. Time 0 is Monday 00:00 UTC."""

    def __init__(
        self,
        loops=None,
        node_count=1,
        gain=10.0,
        shape="quadratic",
        previous=None,
        active_hours=(0.0, 24.0),
        seed=1,
        own_gain=0.0,
        group_count=0,
        **settings,
    ):
        loops = loops or [build_loop(loop_id) for loop_id in "abc"]
        channels = {
            loop.id: {x.id: ChannelModel(sigma=1.0, offset=100.0, own_gain=own_gain) for x in loop.channels}
            for loop in loops
        }
        plant = PlantModel(
            channels, (Coupling("a", "cap", "feed", "b", "draw", shape, gain, active_hours=active_hours),)
        )
        super().__init__(
            Scenario(build_fleet(loops, **settings), plant),
            seed=seed,
            node_count=node_count,
            group_count=group_count,
            previous=previous,
        )

    def run_script(self, script):
        async def run_main():
            await self.start_hosts()
            await script()

        run_strictly(self.event_loop, run_main())

    async def call_service(self, path, *arguments, **options):
        service, method = path.split(".")
        return await self.retry_request(
            lambda node: getattr(getattr(node, service), method)(*arguments, **options)
        )

    async def finish_sweep(self, sweep=None, timeout=10 * DAY):
        sweep = await self.wait_for_sweep(sweep or await self.start_sweep(), self.event_loop.now + timeout)
        assert sweep.state.is_finished
        return sweep

    async def wait_for_push(self, loop_id):
        await self.wait_until(lambda: self.plant.get_mode(loop_id) == "push", f"a push of {loop_id}", DAY)

    async def restart_coordinators(self, outage_seconds):
        for node in self.nodes:
            await self.start_fault("crash", "coordinator", node.id)
        await asyncio.sleep(outage_seconds)
        for node in self.nodes:
            await self.end_fault("crash", "coordinator", node.id)

    async def read_last_sweep(self):
        return (await self.call_service("sweeps.get_status")).sweep

    async def read_pairs(self, **options):
        page = await self.call_service("maps.list_pairs", limit=MAX_PAGE_SIZE, **options)
        return {pair.sender + pair.receiver: pair for pair in page.items}

    async def read_reasons(self):
        return {name: pair.reason for name, pair in (await self.read_pairs()).items() if pair.reason}

    async def read_verdicts(self):
        return {row.sender + row.receiver: row for row in await self.retry_request(export_verdicts)}

    async def assert_complete_map(self):
        for name, pair in (await self.read_pairs()).items():
            expected = PairStatus.COUPLED if name == "ab" else PairStatus.UNCOUPLED
            assert (pair.status, pair.is_open, pair.reason) == (expected, False, None), pair

    async def assert_no_holds(self, seconds):
        row_count = len(self.actuations)
        assert {self.plant.get_mode(loop_id) for loop_id in self.loops} == {"optimize"}
        await asyncio.sleep(seconds)
        assert self.actuations[row_count:] == []

    def list_intervals(self, loop_id, modes=("hold", "push")):
        """Return the intervals in which the plant had the loop in one of `modes`."""
        rows = [row for row in self.actuations if row.loop == loop_id and row.time > 60]
        ends = [row.time for row in rows[1:]] + [self.event_loop.now]
        return [(row.time, end) for row, end in zip(rows, ends, strict=False) if row.mode in modes]

    def sum_held_seconds(self, loop_id):
        return sum(end - start for start, end in self.list_intervals(loop_id))
