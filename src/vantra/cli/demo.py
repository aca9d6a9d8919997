"""`vantra demo`: one sweep on a real local cluster, on an accelerated clock."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vantra.cli.errors import CommandError

if TYPE_CHECKING:
    from vantra.simulation.scenario import Scenario

DEFAULT_LOOP_COUNT = 10
MIN_SPEED = 0.01
MAX_SPEED = 10_000
GENERATED_SCENARIO_DIRECTORY = "generated-scenario"


def register_commands(app: typer.Typer) -> None:
    app.command("demo")(run_demo)


def run_demo(
    scenario_directory: Annotated[
        Path | None,
        typer.Argument(
            metavar="[SCENARIO]", help="Directory with fleet.json and plant.json. Default: a generated fleet."
        ),
    ] = None,
    loop_count: Annotated[
        int | None,
        typer.Option(
            "--loops", metavar="N", help=f"Size of the generated fleet. Default: {DEFAULT_LOOP_COUNT}."
        ),
    ] = None,
    speed: Annotated[
        float | None,
        typer.Option(metavar="X", help="Plant seconds per real second. Default: what the cores sustain."),
    ] = None,
    seed: Annotated[
        int, typer.Option(metavar="N", help="Seeds the generated fleet, the noise and the faults.")
    ] = 0,
    output_directory: Annotated[
        Path | None,
        typer.Option("--output", metavar="DIR", help="Directory for the run record and the logs."),
    ] = None,
    should_exit: Annotated[
        bool, typer.Option("--exit", help="Exit after the sweep instead of serving the map.")
    ] = False,
) -> None:
    """Start etcd, coordinators, plants and tuners on this machine, map the fleet and serve the map."""
    from vantra.cli.demo_run import DemoRun
    from vantra.cluster.cores import count_cores
    from vantra.simulation.generator_options import validate_range
    from vantra.simulation.live.demo import choose_speed
    from vantra.simulation.scenario import save_scenario

    try:
        if speed is not None:
            validate_range("--speed", speed, MIN_SPEED, MAX_SPEED)
        scenario = _prepare_scenario(scenario_directory, loop_count, seed)
    except ValueError as error:
        raise CommandError(str(error)) from None
    if output_directory:
        output_directory.mkdir(parents=True, exist_ok=True)
        if scenario_directory is None:
            save_scenario(scenario, output_directory / GENERATED_SCENARIO_DIRECTORY, overwrite=True)
    speed = speed or choose_speed(scenario, count_cores())
    DemoRun(scenario, speed, seed, output_directory, should_exit).run()


def _prepare_scenario(scenario_directory: Path | None, loop_count: int | None, seed: int) -> "Scenario":
    from vantra.simulation.generator import generate_scenario
    from vantra.simulation.generator_options import GeneratorOptions
    from vantra.simulation.scenario import load_scenario

    if scenario_directory is None:
        return generate_scenario(
            GeneratorOptions(DEFAULT_LOOP_COUNT if loop_count is None else loop_count, seed)
        )
    if loop_count is not None:
        raise ValueError(f"--loops is {loop_count}: it cannot be combined with SCENARIO {scenario_directory}")
    return load_scenario(scenario_directory)
