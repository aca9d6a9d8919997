"""The text of the commands that read the map."""

import asyncio
import re

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.api.harness import create_credential, wait_until
from tests.api.sample_map import archive_map
from vantra.api.credentials import Role
from vantra.cli.main import create_app
from vantra.detection.receiver import summarize_demand
from vantra.protocol.verdicts import PairEstimate, UndecidedReason


@pytest.fixture
def run_command(server):
    async def run_command(command):
        variables = {"VANTRA_ENDPOINTS": server.url, "VANTRA_CREDENTIAL": create_credential(Role.READER)}
        result = await asyncio.to_thread(
            CliRunner().invoke, create_app(), command, env=variables, catch_exceptions=False
        )
        assert result.exit_code == 0, result.output
        return " ".join(result.output.split())

    return run_command


async def test_list_of_pairs_shows_the_age_of_each_verdict(run_command):
    output = await run_command("pairs")
    assert "REASON AGE" in output
    assert len(re.findall(r" \d+ (?:s|min|h|d)\b", output)) == output.count("coupled") > 0


async def test_commands_show_all_effects_bounds_and_possible_relays(run_command):
    for command in ("map", "loop a", "pair a c", "pairs", "resource CHW"):
        assert "directly or through b" in await run_command(command), command
    for command in ("map", "loop b", "pair a b"):
        output = await run_command(command)
        assert "+2 °C (+10%)" in output
        assert "setpoint=16" in output
        assert "+1 °C (+5%)" in output
    output = await run_command("pair b a")
    assert "pushes covered: setpoint=22; setpoint=16" in output
    assert "temperature chw 0.2 °C or more up to 30 s" in output


async def test_commands_count_the_pairs_without_a_current_verdict(server, run_command):
    assert "no current verdict" not in await run_command("map")
    await archive_map(server)
    assert "6 of 6 pairs have no current verdict: 6 undecided." in await run_command("map")
    assert "b a undecided (earlier: uncoupled)" in await run_command("pairs --reason sweep_cancelled")
    assert "remedy: Retest it." in await run_command("pair b a")
    await server.operator.post("/v1/sweeps")

    async def is_opened():
        return (await server.operator.get("/v1/status"))["sweep"]["progress"]["open_count"] == 6

    await wait_until(is_opened)
    assert "6 being measured" in await run_command("changes")


async def test_commands_show_the_estimate_of_a_pair_that_looks_coupled(server, run_command):
    assert "No pair without a verdict looks coupled" in await run_command("suspects")
    repository = server.coordinator.receivers
    stored = await repository.load_receiver("a")
    state = replace(
        stored.state,
        version=stored.state.version + 1,
        undecided={"c": UndecidedReason.DEADLINE},
        estimates={"c": PairEstimate("temperature", 0, 3.0, 0.4, 4.0, 20.0, is_suspect=True)},
    )
    demand = summarize_demand(server.coordinator.fleets.topology, state)
    assert await repository.save_receiver(stored, state, demand, [])
    assert "`vantra suspects` lists" in await run_command("map")
    output = await run_command("suspects --loop a")
    assert output.startswith("No verdict:") and "a temperature +3 °C ± 0.4 harmful deadline" in output
    assert "looks coupled: yes, but unconfirmed" in await run_command("pair c a")
