"""`vantra load`, with two loopback addresses as the load machines."""

import asyncio
import os
import subprocess
import sys
from contextlib import ExitStack

import pytest

from tests.live.scenarios import build_changing_scenario
from vantra.cluster.local import LocalCluster
from vantra.cluster.process import ManagedProcess, reserve_port
from vantra.simulation.scenario import FleetChange, save_scenario
from vantra.simulation.scoring import score_directory

COMMAND = (sys.executable, "-m", "vantra")
SPEED = 30


@pytest.mark.skipif(sys.platform != "linux", reason="needs the loopback address 127.0.0.2")
async def test_two_load_machines_yield_one_valid_run_record(tmp_path):
    changes = [
        FleetChange(10, "add", "visitor"),
        FleetChange(20, "edit", "sender"),
        FleetChange(120, "remove", "visitor"),
    ]
    scenario, scenario_directory = build_changing_scenario(changes), tmp_path / "scenario"
    save_scenario(scenario, scenario_directory)
    async with LocalCluster(tmp_path / "cluster", speed=SPEED, node_count=1) as cluster:
        environment = os.environ | {
            "VANTRA_ENDPOINTS": cluster.endpoints[0],
            "VANTRA_CREDENTIAL": cluster.operator_credential,
        }

        async def run_command(*arguments, expected_exit_code=0):
            result = await asyncio.to_thread(
                subprocess.run,
                [*COMMAND, *arguments],
                env=environment,
                capture_output=True,
                text=True,
                timeout=900,
            )
            assert result.returncode == expected_exit_code, result.stderr
            return result

        await run_command("fleet", "apply", scenario_directory / "fleet.json")
        start = ["load", "start", str(scenario_directory)]
        refusal = await run_command(*start, "--directory", tmp_path / "unused", expected_exit_code=1)
        assert "speed is 1, but the cluster runs at" in refusal.stderr

        with ExitStack() as resources:
            port = resources.enter_context(reserve_port()).getsockname()[1]
            machines = ["--machines=127.0.0.1,127.0.0.2", f"--port={port}"]
            for index in range(2):
                options = [
                    f"--speed={SPEED}",
                    f"--machine-index={index}",
                    f"--directory={tmp_path / str(index)}",
                ]
                process = ManagedProcess(
                    "load", [*COMMAND, *start, *machines, *options], environment=environment
                )
                process.start()
                resources.callback(process.kill)
            sweep = ["load", "sweep", *machines, "--output", tmp_path / "run"]
            assert "--scenario must name it" in (await run_command(*sweep, expected_exit_code=1)).stderr
            await run_command(*sweep, "--scenario", scenario_directory)
    score = score_directory(scenario, tmp_path / "run")
    assert (score.violations, score.detections, score.false_detections) == ([], 1, 0)
    assert score.applied_fleet_changes == 3
