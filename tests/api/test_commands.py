"""The operator commands, as processes against a real worker."""

import asyncio
import json
import os
import signal
import subprocess
import sys
import time

import pytest
import yaml

from tests.api.harness import create_credential, serve_api
from tests.api.sample_map import FLEET, MARKUP_OWNER, TOKEN, archive_map, build_loop, save_verdicts
from vantra.api.credentials import Role
from vantra.coordinator.safety.restore import start_new_epoch


@pytest.fixture
def run_command(server, tmp_path):
    """Return a function that runs `vantra` and returns stdout, or stderr for the exit codes 1 and 2."""

    async def run_command(*arguments, expected_code=0, **variables):
        defaults = {"VANTRA_ENDPOINTS": server.url, "VANTRA_CREDENTIAL": create_credential(Role.OPERATOR)}
        result = await asyncio.to_thread(
            subprocess.run,
            [sys.executable, "-m", "vantra", *arguments],
            env=os.environ | defaults | variables,
            cwd=tmp_path,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        assert result.returncode == expected_code, result.stderr
        assert "Traceback" not in result.stderr
        return result.stderr if expected_code in (1, 2) else result.stdout

    return run_command


def test_start_imports_no_heavy_library():
    code = "import sys, vantra.cli.main as cli; cli.create_app(); print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {"numpy", "scipy", "numba", "aiohttp", "cryptography"} & set(modules) == set()


def test_export_process_imports_no_numeric_library():
    code = "import sys, vantra.api.export_process; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {"numpy", "scipy", "numba"} & set(modules) == set()


async def test_map_as_table_and_json(run_command):
    lines = (await run_command("map", "--limit", "2")).splitlines()
    assert " ".join(lines[1].split()).startswith("a setpoint=22 b temperature +2 °C (+10%) harmful")
    assert "2 of 3" in lines[-1]
    page = json.loads(await run_command("map", "--harmful", "--json"))
    assert [item["receiver"] for item in page["items"]] == ["b", "c"]


async def test_map_views(server, run_command):
    await archive_map(server)
    await save_verdicts(server, {("a", "b"): 2.0})
    await archive_map(server)
    expected_texts = {
        "pair a b": str(TOKEN),
        "pair b a": "0.2 °C or more",
        "pair a isolated": "no_shared_resource",
        "pairs --status uncoupled": "uncoupled",
        "loop c": MARKUP_OWNER,
        "resource chw": "H-.",
        "search iso": "isolated",
        "changes --since 1": "resolved",
        "history a b": "temperature +2 °C",
        "status": "4 (0 online, 0 held)",
        "sweep list": "cancelled",
        "fleet loops --offline": "isolated",
    }
    for command, expected_text in expected_texts.items():
        assert expected_text in await run_command(*command.split()), command


async def test_errors_name_their_cause(run_command):
    assert "VANTRA_ENDPOINTS" in await run_command("map", expected_code=1, VANTRA_ENDPOINTS="")
    assert "VANTRA_CREDENTIAL" in await run_command("map", expected_code=1, VANTRA_CREDENTIAL="")
    assert "absent" in await run_command("loop", "absent", expected_code=1)
    assert "plan.json" in await run_command("sweep", "start", "--plan", "plan.json", expected_code=1)
    assert "saturday" in await run_command("schedule", "set", "--weekday", "someday", expected_code=2)
    assert "--format" in await run_command("export", "--output", "map.xlsx", expected_code=2)
    assert "tuner:create_agent" in await run_command("agent", "check", "tuner.py", expected_code=2)


async def test_waiting_names_blocking_conditions_and_interrupt_leaves_the_sweep_running(server):
    await server.operator.post("/v1/stops")
    variables = {"VANTRA_ENDPOINTS": server.url, "VANTRA_CREDENTIAL": create_credential(Role.OPERATOR)}
    # A shell starts background jobs with SIGINT ignored, and children inherit that.
    command = ("env", "--default-signal=INT", sys.executable, "-m", "vantra", "sweep", "start", "--wait")
    process = await asyncio.create_subprocess_exec(
        *command, env=os.environ | variables, stderr=subprocess.PIPE
    )
    try:
        warnings = await asyncio.wait_for(process.stderr.readuntil(b"emergency stops: 1"), 120)
    finally:
        process.send_signal(signal.SIGINT)
        _, remainder = await process.communicate()
    assert b"offline loops: 4" in warnings
    assert b"Sweep 1 continues. To end it: vantra sweep cancel" in remainder
    assert process.returncode == 130
    assert (await server.operator.get("/v1/sweep", id=1))["state"] == "running"


async def test_fleet_apply_shows_the_difference_and_guards_removals(server, run_command, tmp_path):
    fleet = FLEET | {"loops": [*FLEET["loops"][1:], build_loop("d")]}
    (tmp_path / "fleet.yaml").write_text(yaml.safe_dump(fleet))
    assert "- loop a\n+ loop d\n" in await run_command("fleet", "apply", "fleet.yaml", "--dry-run")
    assert "--yes" in await run_command("fleet", "apply", "fleet.yaml", expected_code=1)
    assert server.coordinator.fleets.version == 1
    assert "Saved fleet version 2" in await run_command("fleet", "apply", "fleet.yaml", "--yes")
    (tmp_path / "copy.json").write_text(await run_command("fleet", "show"))
    assert "No difference" in await run_command("fleet", "apply", "copy.json")


async def test_schedule_options_keep_other_settings(run_command, tmp_path):
    (tmp_path / "schedule.yaml").write_text("blackouts: [{start: 08:00, end: 18:00}]\nexcluded_loops: [a]")
    await run_command("schedule", "apply", "schedule.yaml")
    output = await run_command(
        "schedule", "set", "--weekday", "Saturday", "--time", "22:00", "--exclude", "b"
    )
    assert "saturday 22:00" in output
    policy = json.loads(await run_command("schedule", "disable", "--json"))
    assert (policy["schedule"], policy["excluded_loops"]) == (None, ["a", "b"])
    assert policy["blackouts"] == [{"start": "08:00", "end": "18:00", "weekdays": []}]


async def test_incident_reserve_is_a_fraction(run_command):
    assert "20% of each budget" in await run_command("schedule", "set", "--incident-reserve-fraction", "0.2")
    for text in ("20", "nan"):
        output = await run_command("schedule", "set", "--incident-reserve-fraction", text, expected_code=2)
        assert "must be from 0 to 1" in output
    assert json.loads(await run_command("schedule", "show", "--json"))["incident_reserve_fraction"] == 0.2


async def test_stop_reports_unconfirmed_loops_and_missing_quorum(server, run_command):
    arguments = ("stop", "--resource", "feed", "--reason", "leak\x1b[2J", "--wait", "0", "--json")
    result = json.loads(await run_command(*arguments, expected_code=4))
    assert result["unconfirmed_loops"] == ["isolated"]
    assert r"leak\x1b[2J" in await run_command("stops", "list")
    await run_command("stops", "release", result["stop"]["id"])
    assert "clear_stop" in await run_command("audit")
    server.services.store.is_connected.clear()
    assert "PARTIAL" in await run_command("stop", expected_code=3)


async def test_node_that_does_not_know_the_fleet_confirms_no_loop(server, run_command, tmp_path):
    server.services.store.is_connected.clear()
    async with serve_api(tmp_path, server.services.store, wait_for_ready=False, node_name="b") as restarted:
        assert "no quorum" in await run_command(
            "stops", "list", expected_code=1, VANTRA_ENDPOINTS=restarted.url
        )
        output = await run_command("stop", expected_code=3, VANTRA_ENDPOINTS=restarted.url)
        assert "treat every loop as unconfirmed" in output
        output = await run_command("stop", expected_code=3, VANTRA_ENDPOINTS=f"{restarted.url},{server.url}")
        assert "have not confirmed (4)" in output


async def test_stop_names_the_loops_that_a_quarantine_leaves_unconfirmed(server, store, run_command):
    await start_new_epoch(store, time.time() + 3600)
    assert "isolated" in await run_command("quarantine", "list")
    output = await run_command("stop", "--wait", "0.1", expected_code=4)
    assert "Quarantined, so unconfirmed even if their agents have answered (4)" in output
    assert "vantra quarantine list" in output


async def test_quarantine_is_listed_alerted_and_released(server, store, run_command):
    await start_new_epoch(store, time.time() + 3600)  # A restore quarantines every sender.
    quarantines = json.loads(await run_command("quarantine", "list", "--json"))
    assert sorted(quarantine["loop"] for quarantine in quarantines) == ["a", "b", "c", "isolated"]
    metrics = b"".join([chunk async for chunk in server.operator.stream_body("/metrics")])
    assert b'vantra_quarantine_age_seconds{loop="isolated",resources="feed"' in metrics
    await run_command("quarantine", "release", "isolated", "--reason", "read back as 18")
    table = await run_command("quarantine", "list")
    assert sorted(line.split()[0] for line in table.splitlines()[1:]) == ["a", "b", "c"]
    [record] = (await server.operator.get("/v1/audit", limit=1))["items"]
    assert (record["action"], record["detail"]) == ("release_quarantine", "read back as 18")


async def test_failed_export_keeps_the_existing_file(server, run_command, tmp_path):
    await run_command("export", "--output", "map.csv")
    content = (tmp_path / "map.csv").read_bytes()
    assert content.startswith(b"sender,receiver,coupled,channel,")
    server.services.store.is_connected.clear()
    assert "no quorum" in await run_command("export", "--output", "map.csv", expected_code=1)
    assert [path.read_bytes() for path in tmp_path.glob("*map.csv*")] == [content]


async def test_issued_credentials_work_with_their_role(run_command):
    reader = await run_command("credentials", "issue", "reader", "dashboard")
    assert "role operator" in await run_command("sweep", "start", expected_code=1, VANTRA_CREDENTIAL=reader)
    issued = json.loads(await run_command("credentials", "issue", "loop", "--all-loops", "--json"))
    assert [item["subject"] for item in issued] == ["a", "b", "c", "isolated"]


async def test_truncated_audit_log_is_marked(server, run_command):
    await server.operator.post("/v1/credentials", {"role": "reader", "subjects": ["reader"]})
    assert "--limit 0 shows all" in await run_command("audit", "--limit", "1")
    assert "--limit" not in await run_command("audit")


@pytest.mark.parametrize("receiver", ["", "b:"])
async def test_tolerance_names_a_channel_with_colons(empty_server, run_command, receiver):
    loops = [build_loop("a"), build_loop("b") | {"channels": [{"id": "a:load:avg"}]}]
    await empty_server.operator.put("/v1/fleet", FLEET | {"loops": loops})
    arguments = "diagnose", "--dry-run", "--tolerance", f"{receiver}a:load:avg=5"
    assert "nothing to diagnose" in await run_command(*arguments, expected_code=1)
