"""Record a cluster's history and check the promises against it. See docs/verification.md."""

import asyncio
import logging
import os
import signal
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from verification.campaign import machines
from verification.campaign.faults import NAMESPACE_FAULTS
from verification.campaign.network import enter_private_namespaces
from verification.campaign.runner import FAULTS, CampaignOptions, run_campaign
from verification.campaign.upgrade import find_package_path, run_upgrade
from verification.client import RecordingClient
from verification.history import compact_logs, load_history, write_run_record
from verification.plant_clock import measure_plant_clock
from verification.recorder import Recorder, Workload
from verification.records import REQUESTS_FILE, Request
from verification.report import EXAMPLE_COUNT, FAILOVER_SECONDS, check_history, format_report
from verification.scenario import load_scenario

DEFAULT_PLANT = "127.0.0.1:7500"

app = typer.Typer(help=__doc__, add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)

Directory = Annotated[Path, typer.Argument(exists=True, file_okay=False)]
OutputOption = Annotated[Path, typer.Option("--output", help="A new directory for the history.")]
PlantOption = Annotated[str, typer.Option(help="HOST:PORT of the first plant process.")]
ReadRateOption = Annotated[float, typer.Option(min=1, help="Map reads started per second.")]
FaultsOption = Annotated[
    list[str] | None, typer.Option("--fault", help=f"Repeatable. Default: all of {', '.join(FAULTS)}.")
]
SpeedOption = Annotated[float, typer.Option(min=1, help="Plant seconds per second.")]
NodesOption = Annotated[int, typer.Option("--nodes", min=3, max=7)]
WorkersOption = Annotated[int, typer.Option("--workers", min=1)]
GroupsOption = Annotated[
    int, typer.Option("--data-groups", min=0, max=8, help="Each has a member on every node.")
]
PartitionOption = Annotated[
    int | None, typer.Option("--partition-loops", min=1, help="Cut the fleet into partitions of this size.")
]
PartialOption = Annotated[bool, typer.Option("--partial", help="End after the last fault.")]
StartOption = Annotated[float, typer.Option(help="Unix time of the first fault; equal on all machines.")]


@app.callback()
def configure_logging() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")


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
    if report.failed_checks:
        raise typer.Exit(1)


@app.command("campaign")
def run_local_campaign(
    scenario_directory: Directory,
    output_directory: OutputOption,
    faults: FaultsOption = None,
    speed: SpeedOption = CampaignOptions.speed,
    node_count: NodesOption = CampaignOptions.node_count,
    worker_count: WorkersOption = CampaignOptions.worker_count,
    read_rate: ReadRateOption = Workload.reads_per_second,
    is_partial: PartialOption = False,
    data_group_count: GroupsOption = 0,
    partition_loop_count: PartitionOption = None,
) -> None:
    """Run a sweep under faults on this machine, and check its history."""
    faults = _validate_faults(faults, list(FAULTS), scenario_directory)
    _require_absence(output_directory)
    uses_namespaces = not NAMESPACE_FAULTS.isdisjoint(faults)
    if uses_namespaces:
        enter_private_namespaces()
    options = CampaignOptions(
        faults,
        speed,
        node_count,
        worker_count,
        Workload(read_rate),
        uses_namespaces,
        is_partial,
        data_group_count=data_group_count,
        partition_loop_count=partition_loop_count,
    )
    asyncio.run(run_campaign(scenario_directory, output_directory, options))
    check_directory(scenario_directory, output_directory, is_partial=is_partial)


@app.command("prepare")
def prepare_machines(
    scenario_directory: Directory,
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory for the setup.")],
    node_hosts: Annotated[list[str], typer.Option("--node", help="A node's host name. Repeatable.")],
    load_host: Annotated[str, typer.Option("--load", help="The host name of the load and the recorder.")],
    seed: Annotated[int, typer.Option(help="Determines the order and the targets of the faults.")] = 0,
    faults: FaultsOption = None,
    speed: SpeedOption = CampaignOptions.speed,
    worker_count: WorkersOption = CampaignOptions.worker_count,
    read_rate: ReadRateOption = Workload.reads_per_second,
    is_partial: PartialOption = False,
    data_group_count: GroupsOption = 0,
    partition_loop_count: PartitionOption = None,
) -> None:
    """Write the setup of a campaign on separate machines, to be copied to each of them."""
    faults = _validate_faults(faults, machines.SCHEDULED_FAULTS, scenario_directory)
    _require_absence(output_directory)
    options = CampaignOptions(
        faults,
        speed,
        len(node_hosts),
        worker_count,
        Workload(read_rate),
        is_partial=is_partial,
        data_group_count=data_group_count,
        partition_loop_count=partition_loop_count,
    )
    schedule = machines.prepare_setup(
        scenario_directory, output_directory, node_hosts, load_host, options, seed
    )
    for fault in schedule.faults:
        print(f"{fault.start:4.0f} to {fault.end:4.0f} s: {fault.kind} {fault.node}")


@app.command("run-node")
def run_node_machine(
    setup_directory: Directory,
    node: Annotated[int, typer.Argument(min=0, help="This machine's index among the nodes.")],
    start_time: StartOption,
    disk_directory: Annotated[
        Path, typer.Option("--disk", help="For the node's data. Its disk gets filled.")
    ],
    output_directory: Annotated[Path, typer.Option("--output", help="For the node's log.")],
) -> None:
    """Run one node of a prepared campaign, with its faults, until SIGINT or SIGTERM. Needs root."""
    asyncio.run(
        machines.run_node_machine(setup_directory, node, start_time, disk_directory, output_directory)
    )


@app.command("run-load")
def run_load_machine(
    setup_directory: Directory, start_time: StartOption, output_directory: OutputOption
) -> None:
    """Run the load of a prepared campaign, with its faults, and check the history. Needs root."""
    _require_absence(output_directory)
    schedule = asyncio.run(machines.run_load_machine(setup_directory, start_time, output_directory))
    scenario_directory = setup_directory / machines.SCENARIO_DIRECTORY
    check_directory(scenario_directory, output_directory, is_partial=schedule.options.is_partial)


@app.command("upgrade")
def check_upgrade(
    scenario_directory: Directory,
    old_installation: Annotated[Path, typer.Argument(help="The virtual environment of an earlier release.")],
    output_directory: OutputOption,
    speed: SpeedOption = CampaignOptions.speed,
    node_count: NodesOption = CampaignOptions.node_count,
    worker_count: WorkersOption = CampaignOptions.worker_count,
    read_rate: ReadRateOption = Workload.reads_per_second,
) -> None:
    """Upgrade an old cluster node by node during a sweep. Check its history, stored maps and backup."""
    if not (old_installation / "bin/python").exists():
        raise typer.BadParameter(f"old_installation is {str(old_installation)!r}: must contain bin/python")
    if (path := find_package_path(old_installation / "bin/python")) == find_package_path(
        Path(sys.executable)
    ):
        raise typer.BadParameter(
            f"old_installation is {str(old_installation)!r}: it imports the new release from {str(path)!r}; "
            "install the earlier release in it, and unset PYTHONPATH"
        )
    _require_absence(output_directory)
    options = CampaignOptions((), speed, node_count, worker_count, Workload(read_rate))
    defects = asyncio.run(run_upgrade(scenario_directory, output_directory, old_installation, options))
    print(
        f"stored data: {f'{len(defects):,} VIOLATIONS' if defects else 'passed'}",
        *defects[:EXAMPLE_COUNT],
        sep="\n    ",
    )
    (output_directory / "stored_data.json").write_bytes(msgspec.json.encode(defects))
    check_directory(scenario_directory, output_directory)
    raise typer.Exit(bool(defects))


def _validate_faults(faults: list[str] | None, allowed: list[str], scenario_directory: Path) -> list[str]:
    """Return `faults`, or by default all of `allowed`."""
    if unknown_faults := [name for name in faults or () if name not in allowed]:
        raise typer.BadParameter(f"--fault is {unknown_faults[0]!r}: must be one of {', '.join(allowed)}")
    if "second-writer" in (faults or allowed) and not load_scenario(scenario_directory).readback_loops:
        raise typer.BadParameter(
            "--fault second-writer needs a scenario that has --readback-fraction above 0"
        )
    return faults or allowed


def _require_absence(output_directory: Path) -> None:
    if output_directory.exists():
        raise typer.BadParameter(f"--output is {str(output_directory)!r}: must not exist")


if __name__ == "__main__":
    app()
