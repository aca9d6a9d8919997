"""The map, its exports and a reviewed plan after a fleet change."""

import msgspec
import pytest

from tests.fleet.changing_plant import ChangingPlant
from vantra.api.routes.export import encode_live_map
from vantra.cli.map_output import print_changes, print_coverage, print_matrix
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import compute_fleet_digest
from vantra.simulation.virtual.deployment import export_verdicts


@pytest.mark.parametrize(("min_effect", "expected_kind"), [(200, "unconfirmed"), (2, "resolved")])
def test_coupling_of_a_loop_that_has_returned_is_resolved_only_by_a_bound(min_effect, expected_kind):
    plant = ChangingPlant()

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.apply_fleet(omitted_loops=["first"])
        await plant.run_retest("second")
        plant.effects["first"] = lambda load: 0.0
        plant.scales["first"] = min_effect / 2  # The noise sets the bound.
        await plant.apply_fleet()
        sweep = await plant.run_sweep()
        assert await plant.count_changes() == {expected_kind: 1}
        assert (await plant.get_pair("first", sweep_id=sweep.id)).verdict.ruled_out_effect > 0


def test_every_list_of_verdicts_marks_the_outdated_ones():
    plant = ChangingPlant()

    async def read_lists(node):
        export = b"".join([x async for x in encode_live_map(node.snapshots, node.maps.exporter, "jsonl")])
        lists = [
            (await node.maps.list_verdicts()).items,
            await export_verdicts(node),
            (await node.maps.list_pairs()).items,
            (await node.maps.get_loop_pairs("sender")).outgoing,
        ]
        return [*msgspec.to_builtins(lists), msgspec.json.Decoder().decode_lines(export)]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.change_unit("second", "W", 1000.0)
        for rows in await plant.send_request(read_lists):
            assert {x["receiver"]: x["is_outdated"] for x in rows} == {"first": False, "second": True}


def test_order_of_resources_is_not_part_of_a_plan():
    plant, digests = ChangingPlant(), set()
    plant.fleet["resources"].append({"id": "s"})
    for resources in (["r", "s"], ["s", "r"]):
        plant.loops["first"]["resources"] = plant.get_channel("first")["resources"] = resources
        digests.add(compute_fleet_digest(Topology(plant.build_fleet())))
    assert len(digests) == 1


def test_coverage_and_matrix_mark_an_outdated_clearance_until_it_is_renewed(capsys):
    plant = ChangingPlant()

    async def read_output():
        print_coverage(msgspec.to_builtins(await plant.send_request(lambda node: node.maps.get_coverage())))
        matrix = await plant.send_request(lambda node: node.maps.get_resource_matrix("r"))
        print_matrix(msgspec.to_builtins(matrix))
        output = capsys.readouterr().out
        return matrix.notes, "1 of 2 pairs have no current verdict" in output, "second  F" in output

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        for renew_verdict in (lambda: plant.run_retest("second"), plant.run_sweep):
            await plant.change_unit("second", plant.get_channel("second")["unit"] + "h", 1.0)
            assert await read_output() == (["-", "F"], True, True)
            await renew_verdict()
            assert await read_output() == (["-", "-"], False, False)


def test_changes_show_the_status_of_a_pair_without_a_verdict(capsys):
    plant = ChangingPlant()

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.apply_fleet(omitted_loops=["first"])
        await plant.run_retest("second")
        await plant.apply_fleet()
        page = await plant.send_request(lambda node: node.maps.list_changes(kind="unconfirmed"))
        print_changes(msgspec.json.decode(msgspec.json.encode(page)))
        output = capsys.readouterr().out
        assert "not_measured" in output and "uncoupled" not in output
