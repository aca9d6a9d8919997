"""Sweeps whose computations take time, while the fleet changes faster than a round is planned."""

import asyncio
from itertools import count

from msgspec.structs import replace

from tests.coordinator.sweep_harness import HOUR, SweepHarness, build_fleet
from tests.coordinator.test_partitions import build_bridge, build_chain, run_script
from vantra.coordinator.node import Coordinator
from vantra.coordinator.sweeps.opening import ReceiverUpdater
from vantra.coordinator.sweeps.reconciled_updates import ReconciledUpdater
from vantra.coordinator.tasks import limit_calls
from vantra.detection.receiver import open_pairs
from vantra.store.fleets import FLEET_HEAD_KEY, HEAD_CODEC
from vantra.store.interface import Put


def test_sweep_finishes_while_offline_loops_join_and_leave(monkeypatch):
    """Each of them is recorded as absent, and its removal counts as a return."""
    loops, durations, cancelled_plans = build_chain(30), {}, []

    async def run_slowly(function, *arguments):
        name = getattr(function, "__name__", "")
        try:
            await asyncio.sleep(durations.get(name, durations.get("other", 0)))
        except asyncio.CancelledError:
            cancelled_plans.extend([name] * (name == "plan_round"))
            raise
        return function(*arguments)

    async def replace_loops(deployment):
        for end in count(1):
            indexes = range(max(0, end - 25), end)
            fleet = build_fleet(
                [*loops, *(build_bridge(f"new-{x}", f"feed-{7 * x % 30:02}") for x in indexes)]
            )
            await deployment.retry_request(lambda node, fleet=fleet: node.fleets.apply_fleet(fleet))
            await asyncio.sleep(60)

    async def script(deployment):
        await deployment.force_partitions(20)
        await asyncio.sleep(HOUR)
        sweep = await deployment.start_sweep()
        await asyncio.sleep(10)
        durations.update(plan_round=120, _prepare_update=3, other=5)
        changes = asyncio.create_task(replace_loops(deployment))
        sweep = await deployment.wait_for_sweep(sweep, 9 * HOUR)
        changes.cancel()
        assert (sweep.outcome, sweep.progress.open_count, cancelled_plans) == ("completed", 0, [])
        assert sweep.progress.coupled_count == 58

    monkeypatch.setitem(Coordinator.__init__.__kwdefaults__, "run_blocking", run_slowly)
    run_script(loops, script)


def test_update_skips_only_the_receivers_of_a_running_reconciliation():
    loops = [build_bridge(f"{x}-{index}", x) for x in "ab" for index in range(2)]
    harness, layouts = SweepHarness(loops), {}

    def record_layout(topology, receiver, state):
        layouts[receiver] = list(topology.list_senders(receiver))
        return open_pairs(topology, receiver, state, state.sweep_id, ())

    async def update_receivers(node):
        await node.fleets.apply_fleet(build_fleet([*loops, build_bridge("a-2", "a")]))
        await asyncio.sleep(60)
        head, _ = await node.fleets.repository.load_head()
        running_head = replace(head, reconciled_version=1, reconciling_version=head.version)
        await node.store.commit([], [Put(FLEET_HEAD_KEY, HEAD_CODEC.encode(running_head))])
        updater = ReconciledUpdater(node.fleets, ReceiverUpdater(node.receivers, []))
        assert await updater.update_idle_receivers(["a-0", "b-0"], record_layout) == ["a-0"]
        waiting_update = asyncio.create_task(updater.update_receivers(["a-0", "b-1"], record_layout))
        await asyncio.sleep(60)
        assert layouts == {"b-0": ["b-1"], "b-1": ["b-0"]}
        await node.store.commit([], [Put(FLEET_HEAD_KEY, HEAD_CODEC.encode(head))])
        await waiting_update
        assert layouts["a-0"] == ["a-1", "a-2"]

    async def run_main():
        await harness.finish_sweep()
        await harness.retry_request(update_receivers)

    harness.run_script(run_main)


async def test_limited_calls_wait_for_a_free_thread():
    events = []

    async def run_slowly(function, *arguments):
        events.append("start")
        await asyncio.sleep(0)
        events.append("end")
        return function(*arguments)

    run_limited = limit_calls(run_slowly, 1)
    assert await asyncio.gather(run_limited(abs, -1), run_limited(abs, -2)) == [1, 2]
    assert events == ["start", "end"] * 2
