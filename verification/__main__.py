"""Record a cluster's history and check the promises against it. See docs/verification.md."""

import asyncio
import os
import signal
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from verification.campaign.faults import FAULTS, NAMESPACE_FAULTS
from verification.campaign.network import enter_private_namespaces
from verification.campaign.runner import CampaignOptions, run_campaign
from verification.client import RecordingClient
from verification.history import compact_logs, load_history, write_run_record
from verification.plant_clock import measure_plant_clock
from verification.recorder import Recorder, Workload
from verification.records import REQUESTS_FILE, Request
from verification.report import FAILOVER_SECONDS, check_history, format_report
from verification.scenario import load_scenario

DEFAULT_PLANT = "127.0.0.1:7500"

app = typer.Typer(help=__doc__, add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)

Directory = Annotated[Path, typer.Argument(exists=True, file_okay=False)]
OutputOption = Annotated[Path, typer.Option("--output", help="A new directory for the history.")]
PlantOption = Annotated[str, typer.Option(help="HOST:PORT of the first plant process.")]
ReadRateOption = Annotated[float, typer.Option(min=1, help="Map reads started per second.")]


@app.command("record")
def record_history(
    scenario_directory: Directory,
    output_directory: OutputOption,
    plant: PlantOption = DEFAULT_PLANT,
    read_rate: ReadRateOption = Workload.reads_per_second,
    scan_interval: Annotated[
        float, typer.Option(min=0, help="Seconds between paged reads of all verdicts.")
    ] = Workload.scan_interval_seconds,
) -> None:
    """Read from and write to a test cluster until SIGINT or SIGTERM. Needs the variables of operator.env."""
    if (output_directory / REQUESTS_FILE).exists():
        raise typer.BadParameter(f"--output is {str(output_directory)!r}: it already holds a history")
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario = load_scenario(scenario_directory)
    clock = measure_plant_clock(plant)

    async def record_until_signal() -> None:
        interrupted = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, interrupted.set)
        async with RecordingClient(os.environ, clock, output_directory) as client:
            await Recorder(client, scenario, Workload(read_rate, scan_interval)).record_until(
                interrupted.wait()
            )

    asyncio.run(record_until_signal())


@app.command("post")
def post_request(
    history_directory: Directory,
    node: Annotated[int, typer.Argument(min=0, help="An index into VANTRA_ENDPOINTS.")],
    path: str,
    body: Annotated[str, typer.Argument(help="A JSON object.")] = "{}",
    plant: PlantOption = DEFAULT_PLANT,
) -> None:
    """Send an operator's request, such as an emergency stop, and add it to a running recorder's history."""

    async def send_request() -> Request:
        async with RecordingClient(os.environ, measure_plant_clock(plant), history_directory) as client:
            return await client.record_request(node, f"POST {path}", **msgspec.json.decode(body))

    request = asyncio.run(send_request())
    print(request.status, request.result)
    raise typer.Exit(0 if request.is_successful else 1)


@app.command("compact")
def compact_load_logs(load_directory: Directory, output_directory: Path) -> None:
    """Shrink the logs of `vantra load start --record-messages`, to copy them to another machine."""
    compact_logs(load_directory, output_directory)


@app.command("check")
def check_directory(
    scenario_directory: Directory,
    history_directory: Directory,
    failover_seconds: Annotated[
        float, typer.Option(help="Longest allowed outage after one node fails.")
    ] = FAILOVER_SECONDS,
    is_partial: Annotated[bool, typer.Option("--partial", help="The sweep need not be complete.")] = False,
) -> None:
    """Check a history, and add report.json and a run record to it. Exit with status 1 on a violation."""
    history = load_history(load_scenario(scenario_directory), history_directory)
    report = check_history(history, failover_seconds, is_partial=is_partial)
    write_run_record(history, history_directory)
    (history_directory / "report.json").write_bytes(msgspec.json.encode(report))
    print(format_report(report))
    raise typer.Exit(1 if report.failed_checks else 0)


@app.command("campaign")
def run_local_campaign(
    scenario_directory: Directory,
    output_directory: OutputOption,
    faults: Annotated[
        list[str] | None,
        typer.Option("--fault", help=f"Repeatable. Default: all of {', '.join(FAULTS)}."),
    ] = None,
    speed: Annotated[float, typer.Option(min=1)] = CampaignOptions.speed,
    node_count: Annotated[int, typer.Option("--nodes", min=3, max=7)] = CampaignOptions.node_count,
    worker_count: Annotated[int, typer.Option("--workers", min=1)] = CampaignOptions.worker_count,
    read_rate: ReadRateOption = Workload.reads_per_second,
    is_partial: Annotated[bool, typer.Option("--partial", help="End after the last fault.")] = False,
) -> None:
    """Run a sweep under faults on this machine, and check its history."""
    faults = faults or list(FAULTS)
    if unknown_faults := [name for name in faults if name not in FAULTS]:
        raise typer.BadParameter(f"--fault is {unknown_faults[0]!r}: must be one of {', '.join(FAULTS)}")
    if output_directory.exists():
        raise typer.BadParameter(f"--output is {str(output_directory)!r}: must not exist")
    uses_namespaces = not NAMESPACE_FAULTS.isdisjoint(faults)
    if uses_namespaces:
        enter_private_namespaces()
    options = CampaignOptions(
        faults, speed, node_count, worker_count, Workload(read_rate), uses_namespaces, is_partial
    )
    asyncio.run(run_campaign(scenario_directory, output_directory, options))
    check_directory(scenario_directory, output_directory, is_partial=is_partial)


if __name__ == "__main__":
    app()
