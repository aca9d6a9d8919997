"""Ids with slashes, as an inventory exports them. Pairs of them must not share a stored key."""

import asyncio

from tests.coordinator.sweep_harness import SweepHarness, build_fleet, build_loop
from vantra.coordinator.alerts.tracker import UPDATE_INTERVAL_SECONDS, AlertTracker
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario
from vantra.simulation.virtual.deployment import Deployment
from vantra.store.alerts import load_alerts
from vantra.store.interface import Compare

# Joined by a slash, the receiver and the sender of both pairs read "a/b/c".
PAIRS = {("c", "a/b"), ("b/c", "a")}


class NamespacedHarness(SweepHarness):
    def __init__(self):
        loops = [build_loop(x, "site/feed") for x in ("a", "a/b", "b/c", "c")]
        channels = {x.id: {"draw": ChannelModel(sigma=1.0, offset=100.0, own_gain=50.0)} for x in loops}
        couplings = tuple(
            Coupling(x, "cap", "site/feed", y, "draw", "linear", 20.0) for x, y in sorted(PAIRS)
        )
        Deployment.__init__(
            self, Scenario(build_fleet(loops), PlantModel(channels, couplings)), seed=1, node_count=1
        )


def test_each_pair_has_its_own_verdict_trace_and_alert():
    harness = NamespacedHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        verdicts = (await harness.read_verdicts()).values()
        assert {(x.sender, x.receiver) for x in verdicts if x.coupled} == PAIRS
        for pair in PAIRS:
            trace = (await harness.call_service("maps.get_pair", *pair)).trace
            assert trace and trace.sender == pair[0]
        node = harness.nodes[0].coordinator
        tracker = AlertTracker(
            node.store, node.snapshots, Compare("absent", 0), lambda: harness.event_loop.now
        )
        task = asyncio.create_task(tracker.run())
        await asyncio.sleep(2 * UPDATE_INTERVAL_SECONDS)
        task.cancel()
        assert (await load_alerts(node.store)).keys() == PAIRS
