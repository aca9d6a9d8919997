"""`vantra scenario`: generate, mutate and score scenarios."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vantra.cli.change_report import describe_changes
from vantra.cli.errors import CommandError

if TYPE_CHECKING:
    from vantra.simulation.scenario import Scenario
    from vantra.simulation.scoring import Score

ScenarioArgument = Annotated[
    Path, typer.Argument(metavar="SCENARIO", help="Directory with fleet.json and plant.json.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the score as JSON.")]
_OutputArgument = Annotated[Path, typer.Argument(help="Directory for the new scenario.")]
_ForceOption = Annotated[bool, typer.Option("--force", help="Replace an existing scenario.")]


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(help="Generate and score simulated fleets.", no_args_is_help=True)
    group.command("generate")(write_generated_scenario)
    group.command("mutate")(write_mutated_scenario)
    group.command("score")(score_run_record)
    app.add_typer(group, name="scenario")


def write_generated_scenario(
    output_directory: _OutputArgument,
    loops: Annotated[int, typer.Option(help="Number of loops.")] = 400,
    seed: Annotated[int, typer.Option(help="Determines the fleet and the plant.")] = 0,
    mixed_channels: Annotated[
        bool, typer.Option("--mixed-channels", help="All of a loop's resources reach its objective.")
    ] = False,
    single_channel: Annotated[
        bool, typer.Option("--single-channel", help="Each loop has only one mixed channel.")
    ] = False,
    exact_effects: Annotated[
        bool, typer.Option("--exact-effects", help="Rescale each marginal pair to exactly min_effect.")
    ] = False,
    harsh: Annotated[
        bool, typer.Option("--harsh", help="Slow plants, wrong lag estimates, coarse sensors, disturbances.")
    ] = False,
    traces: Annotated[
        Path | None, typer.Option(metavar="DIR", help="With --harsh, recorded noise as *.dat files.")
    ] = None,
    faults: Annotated[bool, typer.Option("--faults", help="Every fault kind on every target.")] = False,
    mixed_trial_periods: Annotated[
        bool, typer.Option("--mixed-trial-periods", help="Trials of 5 to 30 s.")
    ] = False,
    crowded_resource: Annotated[
        list[int] | None, typer.Option(metavar="MEMBERS", help="Add a resource of this size. Repeatable.")
    ] = None,
    resource_multiplier: Annotated[float, typer.Option(help="Scales the number of resources.")] = 1.0,
    coupled_fraction: Annotated[float, typer.Option(help="Fraction of pairs that are coupled.")] = 0.03,
    max_effect: Annotated[float, typer.Option(help="Largest effect, in standard deviations.")] = 12.0,
    max_hold_seconds: Annotated[float | None, typer.Option(help="Cap on one hold.")] = None,
    max_held_fraction: Annotated[float, typer.Option(help="Cap on the fraction of held loops.")] = 1.0,
    guardrail_fraction: Annotated[float, typer.Option(help="Loops with a guardrail channel.")] = 0.0,
    faulty_sensor_fraction: Annotated[
        float, typer.Option(help="Loops with stuck, NaN or missing readings.")
    ] = 0.0,
    reactive_fraction: Annotated[float, typer.Option(help="Tuners that react to their readings.")] = 0.0,
    converged_fraction: Annotated[float, typer.Option(help="Tuners that no longer explore.")] = 0.0,
    non_reporting_fraction: Annotated[float, typer.Option(help="Agents that report no parameters.")] = 0.0,
    readback_fraction: Annotated[float, typer.Option(help="Agents that read their actuator back.")] = 0.0,
    unavailable_fraction: Annotated[float, typer.Option(help="Loops that are offline or excluded.")] = 0.0,
    equipment_limit_fraction: Annotated[
        float, typer.Option(help="Loops with dwell, slew and daily push limits.")
    ] = 0.0,
    monitor_only_fraction: Annotated[float, typer.Option(help="Loops without parameters.")] = 0.0,
    churn: Annotated[
        float, typer.Option(metavar="FRACTION", help="Loops replaced every hour. Twice as many are edited.")
    ] = 0.0,
    burst_loops: Annotated[int, typer.Option(help="Loops replaced within a minute in each burst.")] = 0,
    burst_interval_seconds: Annotated[float, typer.Option(help="Mean time between bursts.")] = 21600.0,
    short_lived_per_hour: Annotated[float, typer.Option(help="Loops that join and soon leave again.")] = 0.0,
    short_lived_seconds: Annotated[float, typer.Option(help="Lifetime of each of them.")] = 300.0,
    force: _ForceOption = False,
) -> None:
    """Write a random fleet and its ground truth."""
    from vantra.simulation.generator import GeneratorOptions, generate_scenario

    options = GeneratorOptions(
        loop_count=loops,
        seed=seed,
        mixed_channels=mixed_channels,
        single_channel=single_channel,
        exact_effects=exact_effects,
        harsh=harsh,
        trace_directory=traces,
        faults=faults,
        mixed_trial_periods=mixed_trial_periods,
        crowded_resources=tuple(crowded_resource or ()),
        resource_multiplier=resource_multiplier,
        coupled_fraction=coupled_fraction,
        max_effect=max_effect,
        max_hold_seconds=max_hold_seconds,
        max_held_fraction=max_held_fraction,
        guardrail_fraction=guardrail_fraction,
        faulty_sensor_fraction=faulty_sensor_fraction,
        reactive_fraction=reactive_fraction,
        converged_fraction=converged_fraction,
        non_reporting_fraction=non_reporting_fraction,
        readback_fraction=readback_fraction,
        unavailable_fraction=unavailable_fraction,
        equipment_limit_fraction=equipment_limit_fraction,
        monitor_only_fraction=monitor_only_fraction,
        churn_fraction=churn,
        burst_loop_count=burst_loops,
        burst_interval_seconds=burst_interval_seconds,
        short_lived_per_hour=short_lived_per_hour,
        short_lived_seconds=short_lived_seconds,
    )
    try:
        _write_scenario(generate_scenario(options), output_directory, force)
    except ValueError as error:
        raise CommandError(str(error)) from None


def write_mutated_scenario(
    scenario_directory: ScenarioArgument,
    output_directory: _OutputArgument,
    seed: Annotated[int, typer.Option(help="Determines the changes.")] = 0,
    fraction: Annotated[float, typer.Option(help="Fraction of the coupled pairs.")] = 0.1,
    force: _ForceOption = False,
) -> None:
    """Copy a scenario with some of its couplings added, removed or changed."""
    from vantra.simulation.scenario import load_scenario
    from vantra.simulation.variations import mutate_couplings

    try:
        scenario = mutate_couplings(load_scenario(scenario_directory), seed, fraction)
    except ValueError as error:
        raise CommandError(str(error)) from None
    _write_scenario(scenario, output_directory, force)


def score_run_record(
    scenario_directory: ScenarioArgument,
    run_directory: Annotated[Path, typer.Argument(help="Output of `vantra simulate` or `vantra demo`.")],
    as_json: JsonOption = False,
) -> None:
    """Score a run record against the ground truth. Exit with status 1 if it breaks a promise."""
    from vantra.simulation.scenario import load_scenario
    from vantra.simulation.scoring import score_directory

    try:
        score = score_directory(load_scenario(scenario_directory), run_directory)
    except ValueError as error:
        raise CommandError(str(error)) from None
    report_score(score, as_json)
    raise typer.Exit(bool(score.violations))


def report_score(score: "Score", as_json: bool = False) -> None:
    import msgspec

    if as_json:
        print(msgspec.json.format(msgspec.json.encode(score)).decode())
        return
    decided_count = score.candidate_pairs - score.pairs_without_verdict
    for label, text in {
        "Decided pairs": f"{decided_count:,} of {score.candidate_pairs:,}, {score.detections:,} coupled",
        "Held loop-hours": f"{score.held_loop_hours:,.1f}",
        "Sweep hours": f"{score.sweep_hours:,.1f}",
        "Recall": f"{score.recall:.3f} of {score.relevant_pairs:,} pairs",
        "Marginal recall": f"{score.marginal_recall:.3f} of {score.marginal_pairs:,} pairs",
        "Harm recall": f"{score.harm_recall:.3f}",
        "Effect precision": f"{score.effect_precision:.3f}",
        "False detections": f"{score.false_detections:,} of {score.uncoupled_pairs:,} uncoupled pairs",
        "Median effect error": f"{score.median_effect_error:.1%}",
        "Faults": f"{score.fault_count:,}",
        **describe_changes(score),
        "Violations": ", ".join(f"{name}={getattr(score, name)}" for name in score.violations) or "none",
    }.items():
        print(f"{label:<21}{text}")


def _write_scenario(scenario: "Scenario", output_directory: Path, force: bool) -> None:
    from vantra.simulation.scenario import save_scenario

    try:
        save_scenario(scenario, output_directory, overwrite=force)
    except FileExistsError as error:
        raise CommandError(f"{error.filename} exists; choose another directory or pass --force") from None
    fleet = scenario.fleet
    print(
        f"Wrote {len(fleet.loops):,} loops, {len(fleet.resources):,} resources and "
        f"{len(scenario.plant.couplings):,} couplings to {output_directory}"
    )
