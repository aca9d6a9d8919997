"""Measure the held loop-hours of sweeps on generated fleets, and what they are spent on.

Prints one JSON line per run, then one per strategy with the means and the pooled rates. Each held second
counts toward the first of these categories that applies:

confirmation  a completed train that the loop sends, tests or is required to hold for
screening     a completed pulse that the loop sends, or that reaches it from a sender with an open pair
voided        the same, for an experiment that was not completed
settling      4 configured lags after the start of the hold or after the loop's own experiment
reference     neutral time within such an experiment, or within one pulse width of it
idle          all other time
"""

import argparse
import asyncio
import itertools
import json
import statistics
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from fair_bound import compute_fair_bound
from fixed_blocks import compute_rooflines, measure_fixed_blocks

from vantra.experiment.round_index import RoundIndex
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.review import build_sweep_plan
from vantra.protocol.records import LeaseState
from vantra.simulation.dry_run import estimate_sweep
from vantra.simulation.fault_injector import FaultInjector
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.scenario import Scenario
from vantra.simulation.scoring import score_run
from vantra.simulation.timeline import Timeline
from vantra.simulation.variations import mutate_couplings
from vantra.simulation.virtual import runner
from vantra.simulation.virtual.deployment import Deployment, export_verdicts
from vantra.store.leases import LeaseRepository
from vantra.store.pair_codes import decode_pair_code
from vantra.store.receivers import ReceiverRepository
from vantra.store.rounds import PLAN_CODEC, ROUND_COUNTER_KEY, ROUND_PREFIX, RoundRepository

CATEGORIES = ("idle", "reference", "settling", "voided", "screening", "confirmation")  # By priority.
RESOLUTION_SECONDS = 1.0
SETTLING_LAGS = 4
SCORE_FIELDS = (
    *("held_loop_hours", "sweep_hours", "push_loop_hours", "most_held_loop_hours", "median_effect_error"),
    *("precision", "marginal_pairs", "marginal_misses", "uncoupled_pairs", "false_detections"),
    *("pairs_without_verdict", "violations"),
)


class HoldClassifier:
    def __init__(self, topology):
        self._topology = topology
        self._intervals = defaultdict(list)  # By loop id: (category index, start, end) in plant time.

    async def follow_rounds(self, deployment):
        store, rounds = deployment.store.data, {}
        offset = deployment.nodes[0].coordinator.service_clock.get_time() - deployment.event_loop.now
        async for changes in store.watch(ROUND_PREFIX, store.revision):
            for change in (change for change in changes if change.key != ROUND_COUNTER_KEY):
                round_id = int(change.key.removeprefix(ROUND_PREFIX))
                if change.value is None:
                    leases = await LeaseRepository(store).list_round_leases(round_id)
                    completed_ids = {x.experiment_id for x in leases if x.state is LeaseState.COMPLETED}
                    self._add_round(*rounds.pop(round_id), completed_ids, offset)
                elif round_id not in rounds:
                    plan = PLAN_CODEC.decode((await RoundRepository(store).load_plan(round_id)).value)
                    codes = await ReceiverRepository(store).load_pair_codes(
                        [hold.loop for hold in plan.holds]
                    )
                    rounds[round_id] = RoundIndex(self._topology, plan), codes

    def sum_hours(self, timeline):
        totals = np.zeros(len(CATEGORIES))
        for loop_id, holds in timeline.holds.items():
            if not holds:
                continue
            times = np.concatenate([np.arange(start, end, RESOLUTION_SECONDS) for start, end in holds])
            for start, _ in holds:
                self._add_interval(
                    loop_id, "settling", start, start + self._compute_settling_seconds(loop_id)
                )
            labels = np.zeros(len(times), int)
            for label, start, end in sorted(self._intervals[loop_id]):
                labels[times.searchsorted(start) : times.searchsorted(end)] = label
            totals += np.bincount(labels, minlength=len(CATEGORIES))
        return dict(zip(CATEGORIES, (totals * RESOLUTION_SECONDS / 3600).tolist(), strict=True))

    def _add_round(self, index, codes_by_hold, completed_ids, offset):
        participants = {experiment.id: {experiment.sender} for experiment in index.plan.experiments}
        for hold, codes in zip(index.plan.holds, codes_by_hold, strict=True):
            for experiment_id in hold.confirmations:
                participants[experiment_id].update(hold.required_loops)
            for experiment in index.list_reaching_experiments(hold.loop):
                is_covered = hold.start < experiment.start and experiment.end < hold.end
                if is_covered and decode_pair_code(codes.get(experiment.sender, 0))[1]:
                    participants[experiment.id].add(hold.loop)
        for experiment in index.plan.experiments:
            start, end, sender = experiment.start - offset, experiment.end - offset, experiment.sender
            pulses = [(pulse.start - offset, pulse.end - offset) for pulse in experiment.pulses]
            width = min(pulse_end - pulse_start for pulse_start, pulse_end in pulses)
            self._add_interval(sender, "settling", end, end + self._compute_settling_seconds(sender))
            for loop_id in participants[experiment.id]:
                if experiment.id not in completed_ids:
                    self._add_interval(loop_id, "voided", start - width, end + width)
                    continue
                self._add_interval(loop_id, "reference", start - width, end + width)
                for interval in [(start, end)] if experiment.train else pulses:
                    self._add_interval(
                        loop_id, "confirmation" if experiment.train else "screening", *interval
                    )

    def _add_interval(self, loop_id, category, start, end):
        self._intervals[loop_id].append((CATEGORIES.index(category), start, end))

    def _compute_settling_seconds(self, loop_id):
        return SETTLING_LAGS * max((x.lag_seconds for x in self._topology.loops[loop_id].channels), default=0)


def measure_sweep(scenario, seed, previous=None):
    """Return the figures of one simulated sweep, and the store's snapshot after it."""
    deployment, classifier = (
        Deployment(scenario, seed, previous=previous),
        HoldClassifier(Topology(scenario.fleet)),
    )

    async def run_sweep():
        await deployment.start_hosts()
        injector = FaultInjector(scenario.plant.faults, deployment, deployment.event_loop, seed)
        async with asyncio.TaskGroup() as group:
            follower = group.create_task(classifier.follow_rounds(deployment))
            sweep = await deployment.start_sweep()
            group.create_task(injector.run())
            sweep = await deployment.wait_for_sweep(sweep, runner.MAX_SWEEP_SECONDS)
            injector.stop()
            follower.cancel()
        await asyncio.sleep(runner.RECOVERY_SECONDS)
        verdicts, snapshot = await deployment.retry_request(export_verdicts), await deployment.take_snapshot()
        return runner.SimulationResult(sweep, verdicts, deployment.actuations, injector.rows, snapshot)

    result = runner.run_strictly(deployment.event_loop, run_sweep())
    score = score_run(scenario, result.build_record())
    figures = {name: getattr(score, name) for name in SCORE_FIELDS} | {
        "round_count": result.sweep.progress.round_count
    }
    figures["most_pulses"] = max(
        Counter(x.loop for x in result.actuations if x.mode == "push").values(), default=0
    )
    return figures | classifier.sum_hours(Timeline(result.actuations, result.faults)), result.snapshot


def measure_fleet(arguments, seed, min_effect):
    fields = {
        name: json.loads(value or "true")
        for name, _, value in (x.partition("=") for x in arguments.generator)
    }
    scenario = generate_scenario(
        GeneratorOptions(arguments.loops, seed, trace_directory=arguments.traces, **fields)
    )
    # The couplings scale with `min_effect`, so that the same pairs are marginal.
    scale, replace = min_effect / scenario.fleet.settings.min_effect, msgspec.structs.replace
    scenario = Scenario(
        replace(scenario.fleet, settings=replace(scenario.fleet.settings, min_effect=min_effect)),
        replace(
            scenario.plant, couplings=tuple(replace(x, gain=x.gain * scale) for x in scenario.plant.couplings)
        ),
        scenario.traces,
    )
    topology, (first, snapshot) = Topology(scenario.fleet), measure_sweep(scenario, seed)
    estimate = build_sweep_plan(topology, estimate_sweep(topology))
    first |= {"planned_loop_hours": estimate.held_loop_hours, "planned_sweep_hours": estimate.sweep_hours}
    first["largest_resource"] = max(map(len, topology.senders_by_resource.values()))
    first["fair_bound"] = compute_fair_bound(scenario)
    results = {"first sweep": first | compute_rooflines(topology)}
    if arguments.later:
        results["later sweep"], _ = measure_sweep(
            mutate_couplings(scenario, seed, 0.1), seed + 2**64, snapshot
        )
    for minutes in (15, 25) if arguments.baselines else ():
        results[f"blocks of {minutes} minutes"] = measure_fixed_blocks(scenario, seed, 60 * minutes)
    return [{"strategy": name, "min_effect": min_effect, "seed": seed} | row for name, row in results.items()]


def summarize_runs(rows):
    summary = {"strategy": rows[0]["strategy"], "run_count": len(rows)}
    names = [name for name, value in rows[0].items() if name != "seed" and isinstance(value, int | float)]
    summary |= {name: statistics.fmean(row[name] for row in rows) for name in names}
    summary["marginal_recall"] = 1 - summary.pop("marginal_misses") / (summary.pop("marginal_pairs") or 1)
    summary["false_alarm_rate"] = summary.pop("false_detections") / (summary.pop("uncoupled_pairs") or 1)
    if "violations" in rows[0]:
        summary["violations"] = sorted({violation for row in rows for violation in row["violations"]})
    return summary


def print_row(row):
    print(
        json.dumps({k: float(f"{v:.4g}") if isinstance(v, float) else v for k, v in row.items()}), flush=True
    )


def plot_costs(summaries, path):
    from matplotlib.figure import Figure

    curves = defaultdict(list)
    for row in sorted(summaries, key=lambda row: row["min_effect"]):
        curves[row["strategy"], "o-"].append((row["min_effect"], row["held_loop_hours"]))
        for name in (name for name in row if name.endswith("_roofline")):
            curves[name.replace("_", " "), "--"].append((row["min_effect"], row[name]))
    figure = Figure(figsize=(7, 4.2), layout="constrained")
    axes = figure.add_subplot(xlabel="min_effect (noise units)", ylabel="held loop-hours", yscale="log")
    for (label, style), points in curves.items():
        axes.plot(*zip(*points, strict=True), style, label=label)
    axes.grid(alpha=0.3, which="both")
    axes.legend()
    figure.savefig(path, dpi=120)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--loops", type=int, default=400)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument(
        "--generator",
        nargs="*",
        default=["exact_effects"],
        metavar="FIELD[=JSON]",
        help="Fields of GeneratorOptions.",
    )
    parser.add_argument("--traces", type=Path, help="Recorded noise for the generator field `harsh`.")
    parser.add_argument("--min-effects", type=float, nargs="+", default=[2.0])
    parser.add_argument(
        "--later", action="store_true", help="Sweep again with a tenth of the couplings changed."
    )
    parser.add_argument("--baselines", action="store_true", help="Also run fixed fan-out blocks.")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--plot", type=Path, help="Image file for cost against min_effect; needs matplotlib.")
    arguments = parser.parse_args()
    groups = defaultdict(list)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        cases = itertools.product(arguments.seeds, arguments.min_effects)
        for future in [pool.submit(measure_fleet, arguments, *case) for case in cases]:
            for row in future.result():
                groups[row["strategy"], row["min_effect"]].append(row)
                print_row(row)
    summaries = list(map(summarize_runs, groups.values()))
    for summary in summaries:
        print_row(summary)
    if arguments.plot:
        plot_costs(summaries, arguments.plot)


if __name__ == "__main__":
    main()
