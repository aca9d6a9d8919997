"""`vantra simulate`: one sweep of a scenario in virtual time."""

import gc
from pathlib import Path
from typing import Annotated

import typer

from vantra.cli.change_report import require_applied_changes
from vantra.cli.errors import CommandError
from vantra.cli.held_time import print_held_hours
from vantra.cli.investigation_output import print_findings_section
from vantra.cli.output import print_fields, print_json
from vantra.cli.scenario import JsonOption, ScenarioArgument, report_score


def register_commands(app: typer.Typer) -> None:
    app.command("simulate")(simulate_sweep)


def simulate_sweep(
    scenario_directory: ScenarioArgument,
    output_directory: Annotated[
        Path, typer.Option("--output", metavar="DIR", help="Directory for the run record.")
    ],
    seed: Annotated[int, typer.Option(help="Determines the noise, the schedules and the faults.")] = 0,
    previous_directory: Annotated[
        Path | None,
        typer.Option("--previous", metavar="RUN_DIR", help="Continue a week after this earlier simulation."),
    ] = None,
    runs_diagnosis: Annotated[
        bool, typer.Option("--diagnose", help="Diagnose the harmful couplings of --previous instead.")
    ] = False,
    uses_scripted_detector: Annotated[
        bool,
        typer.Option(
            "--scripted-detector", help="Take verdicts from the ground truth, to test coordination."
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Map a scenario in virtual time with the real agent and coordinator code, and score the result."""
    gc.disable()  # The imports create no garbage.
    import msgspec
    from rich.console import Console
    from rich.progress import Progress

    from vantra.protocol.diagnoses import DiagnosisRequest
    from vantra.protocol.sweeps import ConflictError, Sweep
    from vantra.simulation.limit_scoring import score_limits
    from vantra.simulation.scenario import load_scenario
    from vantra.simulation.scoring import score_run
    from vantra.simulation.virtual.event_loop import SimulationError
    from vantra.simulation.virtual.runner import GC_ALLOCATION_THRESHOLD, run_simulation
    from vantra.simulation.virtual.snapshot import load_snapshot

    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    gc.enable()
    if runs_diagnosis and not previous_directory:
        raise CommandError("--diagnose needs --previous, the run whose map it diagnoses", 2)
    if runs_diagnosis and uses_scripted_detector:
        raise CommandError(
            "--diagnose uses no detector, so it cannot be combined with --scripted-detector", 2
        )
    try:
        scenario = load_scenario(scenario_directory)
        previous = load_snapshot(previous_directory) if previous_directory else None
    except ValueError as error:
        raise CommandError(str(error)) from None
    output_directory.mkdir(parents=True, exist_ok=True)
    if previous_directory and previous_directory.samefile(output_directory):
        raise CommandError(f"--output is {str(output_directory)!r}: must differ from --previous")

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as display:
        task_id = display.add_task("Starting", total=None)

        def show_progress(seconds: float, sweep: Sweep) -> None:
            pair_count, open_count = sweep.progress.pair_count, sweep.progress.open_count
            description = f"{seconds / 3600:5.1f} plant hours, {open_count:,} open pairs"
            display.update(
                task_id, total=pair_count, completed=pair_count - open_count, description=description
            )

        try:
            result = run_simulation(
                scenario,
                seed,
                previous=previous,
                on_progress=show_progress,
                diagnosis=DiagnosisRequest() if runs_diagnosis else None,
                uses_scripted_detector=uses_scripted_detector,
            )
        except (SimulationError, ConflictError) as error:
            raise CommandError(str(error)) from error
    gc.freeze()  # The process is about to exit, and each full collection of the deployment takes seconds.
    result.save_files(output_directory)
    if result.limits is None:
        map_score, hours = (
            score_run(scenario, result.build_record()),
            result.sweep.progress.held_hours_by_rule,
        )
        if as_json:
            fields = {"held_hours_by_rule": hours, "uses_scripted_detector": uses_scripted_detector}
            screening = {
                "screening_held_loop_hours": result.screening_held_loop_hours,
                "findings": result.findings,
            }
            print_json(msgspec.to_builtins(map_score) | fields | msgspec.to_builtins(screening))
        else:
            if uses_scripted_detector:
                print("The scripted detector took these verdicts from the ground truth.")
            report_score(map_score)
            print_held_hours(hours)
            print(
                f"The screening after the sweep held loops for {result.screening_held_loop_hours:.1f} h more."
            )
            print_findings_section(msgspec.to_builtins(result.findings))
    else:
        score = score_limits(scenario.remove_changes(), result.build_record(), result.limits)._asdict()
        (print_json if as_json else print_fields)(score)
    if not result.sweep.state.is_finished:
        raise CommandError(f"the sweep did not finish: {result.sweep.progress.open_count} pairs are open")
    require_applied_changes(result.changes)
