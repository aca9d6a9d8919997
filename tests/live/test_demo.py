"""`vantra demo` as a user runs it."""

import asyncio
import json
import os
import re
import signal
import subprocess
import sys
import urllib.request
from contextlib import contextmanager
from urllib.parse import unquote

import psutil
import pytest

from tests.cluster.harness import has_exited, wait_until
from tests.live.scenarios import build_changing_scenario, build_scenario
from vantra.simulation.run_record import load_run_record
from vantra.simulation.scenario import FaultModel, FleetChange, save_scenario
from vantra.simulation.scoring import score_run

COMMAND = (sys.executable, "-m", "vantra", "demo")
EXIT_TIMEOUT_SECONDS = 60


@contextmanager
def start_demo(tmp_path, *options, scenario=None):
    save_scenario(scenario or build_scenario(), tmp_path / "scenario")
    (tmp_path / "temporary").mkdir()
    with subprocess.Popen(
        [*COMMAND, tmp_path / "scenario", *options],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | {"TMPDIR": str(tmp_path / "temporary")},
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def read_until(process, expected_text):
    output = ""
    while expected_text not in output:
        line = process.stdout.readline()
        assert line, f"the output ended before {expected_text!r}:\n{output}"
        output += line
    return output


def wait_for_exits(processes):
    asyncio.run(wait_until(lambda: all(map(has_exited, processes))))


def test_demo_maps_the_fleet_serves_the_map_and_cleans_up(tmp_path):
    with start_demo(tmp_path, "--speed", "30", "--output", tmp_path / "run") as process:
        output = read_until(process, "Serving until Ctrl-C")
        url, credential = re.search(r"Web map: +(\S+)/#token=(\S+)", output).groups()
        headers = {"Authorization": f"Bearer {unquote(credential)}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(f"{url}/v1/couplings", headers=headers)) as response:
            assert [item["sender"] for item in json.load(response)["items"]] == ["sender"]
        children = psutil.Process(process.pid).children(recursive=True)
        assert sum(child.name().startswith("etcd") for child in children) == 3
        process.terminate()
        assert process.wait(EXIT_TIMEOUT_SECONDS) == 0
    wait_for_exits(children)
    assert list((tmp_path / "temporary").iterdir()) == []
    record = load_run_record(tmp_path / "run")
    assert {verdict.sender: verdict.coupled for verdict in record.verdicts} == {
        "sender": True,
        "receiver": False,
    }
    assert score_run(build_scenario(), record).violations == []


def test_excessive_speed_is_reported_and_sigkill_leaves_no_process(tmp_path):
    with start_demo(tmp_path, "--speed", "10000") as process:
        read_until(process, "too slow for --speed 10000")
        children = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal.SIGKILL)
    assert children
    wait_for_exits(children)


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (["--speed", "0"], "--speed is 0"),
        (["--speed", "nan"], "--speed is nan"),
        (["--loops", "1"], "is 1: must be from 2"),
        (["scenario", "--loops", "5"], "cannot be combined"),
        (["scenario"], "fleet.json"),
    ],
)
def test_invalid_option_is_named(tmp_path, options, expected_text):
    result = subprocess.run([*COMMAND, *options], capture_output=True, text=True, cwd=tmp_path)
    assert result.returncode == 1
    assert expected_text in result.stderr
    assert "Traceback" not in result.stderr


def test_demo_applies_fleet_changes_during_partitions(tmp_path):
    changes = [(10, "add", "visitor"), (20, "edit", "visitor"), (120, "remove", "visitor")]
    faults = [FaultModel("partition", "store", mean_interval_seconds=100, duration_seconds=20)]
    scenario = build_changing_scenario([FleetChange(*change) for change in changes], faults)
    options = ("--speed", "30", "--exit", "--output", tmp_path / "run")
    with start_demo(tmp_path, *options, scenario=scenario) as process:
        output = process.stdout.read()
        assert process.wait() == 0, output
    record = load_run_record(tmp_path / "run")
    score = score_run(scenario, record)
    assert (score.violations, score.applied_fleet_changes) == ([], 3)
    rows = [row for row in record.actuations if row.loop == "visitor"]
    assert (rows[0].mode, rows[-1].mode) == ("optimize", "absent")
