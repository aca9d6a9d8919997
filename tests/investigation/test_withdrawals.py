"""Every read of the live map shows the clearances that a screening has withdrawn."""

import pytest

from tests.investigation.harness import RECEIVER, build_loops
from tests.investigation.test_screening import WITHDRAWN, ScreenedFleet
from vantra.coordinator.maps import pairs


def compute_operating_point_harm(u):
    return 100 * max(u("batch-0") + u(RECEIVER) - 1.05, 0)


async def read_on_all_nodes(fleet, request):
    return [await fleet.send_request(node, request) for node in fleet.nodes]


@pytest.mark.parametrize("group_count", [0, 2])
def test_cached_coverage_of_a_large_map_counts_a_withdrawn_clearance(monkeypatch, group_count):
    monkeypatch.setattr(pairs, "MAX_UNCACHED_READS", 0)
    fleet = ScreenedFleet(
        build_loops(2), compute_operating_point_harm, {RECEIVER: 0.7}, group_count=group_count
    )

    async def run_scenario():
        sweep = await fleet.run_sweep()
        before = await read_on_all_nodes(fleet, lambda x: x.maps.get_coverage())
        await fleet.finish_screening()
        assert fleet.pairs["batch-0"] == WITHDRAWN
        after = await read_on_all_nodes(fleet, lambda x: x.maps.get_coverage())
        archived = await read_on_all_nodes(fleet, lambda x: x.maps.get_coverage(sweep_id=sweep.id))
        return [[x.uncoupled_count for x in results] for results in (before, after, archived)]

    assert fleet.run_test(run_scenario) == [[6] * 3, [5] * 3, [6] * 3]


def test_coupling_whose_clearance_is_withdrawn_is_not_listed_as_resolved():
    gains = [30]
    fleet = ScreenedFleet(
        build_loops(2), lambda u: gains[-1] * u("batch-0") + compute_operating_point_harm(u), {RECEIVER: 0.7}
    )

    async def count_changes():
        return (await fleet.retry_request(lambda x: x.maps.list_changes(1))).kind_counts

    async def run_scenario():
        await fleet.run_sweep()
        await fleet.finish_screening()
        gains.append(0)
        await fleet.run_sweep()
        before = await count_changes()
        await fleet.finish_screening()
        assert fleet.pairs["batch-0"] == WITHDRAWN
        return before, await count_changes()

    assert fleet.run_test(run_scenario) == ({"resolved": 1}, {"unconfirmed": 1})
