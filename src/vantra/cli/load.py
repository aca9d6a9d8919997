"""`vantra load`: a scenario's plants and tuners on any number of machines, against an existing cluster."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vantra.cli.change_report import require_applied_changes
from vantra.cli.connection import Session, connect_command
from vantra.cli.demo import MAX_SPEED, MIN_SPEED
from vantra.cli.errors import CommandError
from vantra.cli.scenario import ScenarioArgument

if TYPE_CHECKING:
    from vantra.simulation.live.load import LoadOptions

DEFAULT_MACHINE = "127.0.0.1"
DEFAULT_PORT = 7500
MAX_PROCESS_COUNT = 256

MachinesOption = Annotated[
    str,
    typer.Option(
        metavar="HOST,...",
        help="The load machines, in the same order everywhere. Their plant ports have no authentication.",
    ),
]
PortOption = Annotated[
    int,
    typer.Option(min=1, max=65535 - MAX_PROCESS_COUNT, help="Port of each machine's first plant process."),
]


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Run simulated plants and tuners against a test cluster.")
    group.command("start")(connect_command(start_load))
    group.command("sweep")(connect_command(record_sweep))
    app.add_typer(group, name="load")


async def start_load(
    session: Session,
    scenario_directory: ScenarioArgument,
    directory: Annotated[
        Path, typer.Option(metavar="DIR", help="An empty or new directory for logs and state.")
    ],
    speed: Annotated[float, typer.Option(help="The cluster's speed, as given to `vantra init`.")] = 1.0,
    machines: MachinesOption = DEFAULT_MACHINE,
    machine_index: Annotated[int, typer.Option(help="This machine's index in --machines.")] = 0,
    port: PortOption = DEFAULT_PORT,
    plant_count: Annotated[
        int, typer.Option("--plants", min=1, max=MAX_PROCESS_COUNT, help="Plant processes on each machine.")
    ] = 1,
    hosts_per_plant: Annotated[
        int, typer.Option(min=1, max=MAX_PROCESS_COUNT, help="Tuner processes for each plant process.")
    ] = 1,
    seed: Annotated[int, typer.Option(help="Seeds the noise; the same on all machines.")] = 0,
    has_durable_markers: Annotated[
        bool,
        typer.Option(
            "--durable-markers", help="Keep the agents' markers on disk, to restart a tuner process."
        ),
    ] = False,
    records_messages: Annotated[
        bool, typer.Option("--record-messages", help="Log every message of this machine's agents.")
    ] = False,
) -> None:
    """Run this machine's share of the scenario's plants and tuners until interrupted."""
    from vantra.simulation.generator_options import validate_range
    from vantra.simulation.live.load import LoadError, LoadOptions

    hosts = machines.split(",")
    options = LoadOptions(
        plant_addresses=[(host, port + index) for host in hosts for index in range(plant_count)],
        shard_indexes=range(machine_index * plant_count, (machine_index + 1) * plant_count),
        hosts_per_plant=hosts_per_plant,
        speed=speed,
        seed=seed,
        directory=directory.absolute(),
        ca_file=session.client.ca_file,
        has_durable_markers=has_durable_markers,
        records_messages=records_messages,
    )
    try:
        validate_range("--speed", speed, MIN_SPEED, MAX_SPEED)
        validate_range("--machine-index", machine_index, 0, len(hosts) - 1)
        if directory.exists() and any(directory.iterdir()):
            raise ValueError(f"--directory is {str(directory)!r}: must be empty or absent")
        await _run_processes(session, scenario_directory, options)
    except (LoadError, ValueError) as error:
        raise CommandError(str(error)) from None


async def _run_processes(session: Session, scenario_directory: Path, options: "LoadOptions") -> None:
    from vantra.simulation.live.load import LoadProcesses, supervise_processes, verify_speed
    from vantra.simulation.scenario import load_scenario

    await verify_speed(session.client, options.speed)
    with LoadProcesses(
        load_scenario(scenario_directory), options, lambda _: session.client.endpoints
    ) as load:
        await load.start(session.client)
        loop_count = sum(map(len, load.loops_by_host.values()))
        session.print_result(
            {
                name: {"pid": x.pid, "loops": load.loops_by_host.get(name)}
                for name, x in load.processes.items()
            },
            lambda processes: print(f"Started {loop_count:,} loops in {len(processes)} processes."),
        )
        print(end="", flush=True)
        # With durable markers, the caller may kill and restart tuner hosts.
        unsupervised_names = load.loops_by_host if options.has_durable_markers else ()
        await supervise_processes(
            lambda: [x for x in load.processes.values() if x.name not in unsupervised_names]
        )


async def record_sweep(
    session: Session,
    output_directory: Annotated[
        Path, typer.Option("--output", metavar="DIR", help="Directory for the run record.")
    ],
    machines: MachinesOption = DEFAULT_MACHINE,
    port: PortOption = DEFAULT_PORT,
    is_attaching: Annotated[
        bool, typer.Option("--attach", help="Record the current or last sweep instead of starting one.")
    ] = False,
    scenario_directory: Annotated[
        Path | None,
        typer.Option(
            "--scenario", metavar="DIR", help="Apply this scenario's fleet changes during the sweep."
        ),
    ] = None,
) -> None:
    """Wait for all agents, run a sweep and collect its run record from the cluster and the plants."""
    from contextlib import closing

    import msgspec

    from vantra.cli.live_output import convert_live_errors, open_progress_display
    from vantra.simulation.live.plant_group import PlantGroup
    from vantra.simulation.live.sweep import LiveSweep
    from vantra.simulation.scenario import load_scenario

    if is_attaching and scenario_directory:
        raise CommandError("--scenario cannot be combined with --attach: changes start with their sweep", 2)
    try:
        scenario = load_scenario(scenario_directory) if scenario_directory else None
    except ValueError as error:
        raise CommandError(str(error)) from None
    output_directory.mkdir(parents=True, exist_ok=True)
    with closing(await PlantGroup.connect((machines.split(",")[0], port))) as plants:
        sweep = LiveSweep(session.client, plants, scenario)
        with convert_live_errors():
            if not is_attaching:
                await sweep.apply_initial_fleet()
                await sweep.wait_for_agents()
                await sweep.start_sweep()
            async with sweep.apply_changes(output_directory):
                with open_progress_display(plants.speed) as show_progress:
                    progress = await sweep.follow_sweep(show_progress)
                await sweep.save_record(output_directory)
    session.print_result(
        msgspec.to_builtins(progress.sweep), lambda _: print(f"Saved the run record in {output_directory}")
    )
    require_applied_changes(sweep.list_changes())
