"""Faults on real processes."""

import asyncio

import psutil

from tests.live.scenarios import build_scenario
from vantra.simulation.live.demo import ProcessCounts, open_demo
from vantra.simulation.run_record import FaultRow
from vantra.simulation.scenario import FaultModel

HOST = "tuners-0-0"


async def wait_for_connected_count(demo, expected_count):
    async with asyncio.timeout(120):
        while [report.connected_count for report in await demo.plants.fetch_host_reports()] != [
            expected_count
        ]:
            await asyncio.sleep(0.1)


async def test_fault_on_a_host_hits_and_records_all_its_loops(tmp_path):
    scenario = build_scenario([FaultModel("partition", "sender", 3600, 200)])
    async with open_demo(scenario, tmp_path, 10, 0, ProcessCounts(1, 1, 1)) as demo:
        faults = demo.faults
        await wait_for_connected_count(demo, 2)
        await faults.start_fault("partition", "sender", HOST)
        await wait_for_connected_count(demo, 0)
        await faults.end_fault("partition", "sender", HOST)
        await wait_for_connected_count(demo, 2)

        [report] = await demo.plants.fetch_host_reports()
        await faults.start_fault("crash", "sender", HOST)
        assert not psutil.pid_exists(report.process_id)
        await faults.end_fault("crash", "sender", HOST)
        await wait_for_connected_count(demo, 2)

        *loop_rows, node_row = faults.expand_rows(
            [FaultRow(0, 1, "crash", HOST), FaultRow(0, 1, "crash", "node-0")]
        )
    assert [row.target for row in loop_rows] == ["sender", "receiver"]
    assert all(row.end > 1 for row in loop_rows), "a crash lasts until the host has restarted"
    assert node_row == FaultRow(0, 1, "crash", "node-0")
