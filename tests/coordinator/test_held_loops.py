"""The status lists no loop as held that a stop keeps from holding."""

from tests.coordinator.sweep_harness import SweepHarness, build_loop


def test_stopped_loops_are_not_listed_as_held():
    loops = [build_loop(x, "feed" if x in "abc" else "spine") for x in "abcdef"]
    harness = SweepHarness(loops, max_concurrent_pushes=2)

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_until(lambda: harness.plant.get_mode("d") == "push", "a push", 9000)
        sweeps = harness.nodes[0].coordinator.sweeps
        assert {"a", "b", "c"} & {x.loop for x in sweeps.list_held_loops()}
        await harness.call_service("stops.create_stop", ["feed"], "maintenance", "operator")
        await harness.wait_until(
            lambda: {harness.plant.get_mode(x) for x in "abc"} == {"optimize"}, "the stop"
        )
        held_loops = {x.loop for x in sweeps.list_held_loops()}
        assert held_loops and held_loops <= {"d", "e", "f"}
        assert (await harness.call_service("sweeps.get_status")).held_loop_count == len(held_loops)
