"""Measures false detections and misses for each kind of signal. Exits with status 1 if a rate is exceeded.

Every coupling is exactly `min_effect`, on one channel and one probe. With --null-confirmations, screening
selects every pair and no confirmation train reaches the plant, which measures the confirmation alone.
With --relays, one uncoupled suspect is confirmed that many times beside tuners that relay its pushes.
"""

import argparse
import itertools
import math
import sys
import time
from collections import Counter
from pathlib import Path

from msgspec.structs import replace
from reactive_relays import MODES, REACTIONS, RelayCase, run_confirmations
from sweep_runs import add_run_options, exceeds_error_rates, map_scenario, start_pool

from vantra.fleet.model import Settings
from vantra.simulation.ideal_sweep import IdealSweep, NullConfirmationSweep
from vantra.simulation.scenario import load_trace
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.signal_kinds import SIGNAL_KINDS, SignalKind, build_uniform_scenario

COUPLED_FRACTION = 0.03
RUNS_PER_SCREENING = 50
RELAY_COLUMNS = ("runs", "trains", "aligned_trains", "detections")
_BASE = SignalKind().model
# Signals that break an assumption of the detector. They run only with --limits.
LIMIT_KINDS = {
    "lag_above_bound": SignalKind(replace(_BASE, own_gain=0.0, time_constant_seconds=300.0)),
    "drift_and_unknown_lag": SignalKind(replace(_BASE, own_gain=0.0, walk_sigma=1.0)),
    "undithered": SignalKind(replace(_BASE, quantum=20.0, walk_sigma=0.05)),
}
COLUMNS = (
    "uncoupled",
    "false",
    "false_rate",
    "coupled",
    "miss_rate",
    "undecided_coupled",
    "undecided",
    "hours_per_loop",
    "cpu_seconds",
)


def run_fleet(
    kind: SignalKind,
    rate: float,
    loop_count: int,
    is_null: bool,
    tuner_kind: str,
    seed: int,
    coupled_fraction: float = COUPLED_FRACTION,
) -> Counter[str]:
    settings, started_at = Settings(false_alarm_rate=rate), time.process_time()
    fraction = 1.0 if is_null else coupled_fraction
    scenario = build_uniform_scenario(
        kind, settings, loop_count, fraction, (3 if is_null else 1) * settings.min_effect, seed
    )
    verdicts, held_hours = map_scenario(
        scenario, tuner_kind, seed, NullConfirmationSweep if is_null else IdealSweep
    )
    pairs = [] if is_null else [(c.sender, c.receiver) for c in scenario.plant.couplings]
    pair_count = loop_count * (loop_count - 1)
    # A strong coupling counts only if it is missed, so that it cannot hide weak misses.
    coupled, weak_count = set(pairs), min(round(fraction * pair_count), len(pairs))
    return Counter(
        loops=loop_count,
        uncoupled=pair_count - len(coupled),
        false=sum(verdict.coupled for pair, verdict in verdicts.items() if pair not in coupled),
        coupled=weak_count,
        cleared=sum(not verdicts[pair].coupled for pair in coupled & verdicts.keys()),
        missed=sum(not (pair in verdicts and verdicts[pair].coupled) for pair in coupled),
        undecided_coupled=len(coupled - verdicts.keys()),
        undecided=pair_count - len(verdicts),
        held_hours=held_hours,
        cpu_seconds=time.process_time() - started_at,
    )


def report_counts(rate: float, name: str, counts: Counter[str]) -> bool:
    """Print a row, and return whether it exceeds a rate."""
    row = dict(counts) | {
        "false_rate": f"{counts['false'] / counts['uncoupled']:.6f}",
        "miss_rate": f"{counts['missed'] / max(counts['coupled'], 1):.3f}",
        "hours_per_loop": f"{counts['held_hours'] / counts['loops']:.1f}",
        "cpu_seconds": round(counts["cpu_seconds"]),
    }
    is_exceeded = exceeds_error_rates(rate, counts)
    print(
        rate,
        name,
        *(row[column] for column in COLUMNS),
        "EXCEEDED" if is_exceeded else "ok",
        sep=" | ",
        flush=True,
    )
    return is_exceeded


def report_relays(arguments: argparse.Namespace, kinds: dict[str, SignalKind]) -> bool:
    """Print a row for each mode and reaction. Return whether any but the control exceeds its level."""
    batch_count = math.ceil(arguments.relays / RUNS_PER_SCREENING / len(REACTIONS))
    seeds, is_exceeded = itertools.count(arguments.first_seed), False
    with start_pool(arguments.processes) as pool:
        futures = {
            (mode, reaction): [
                pool.submit(
                    run_confirmations,
                    RelayCase(kind, mode, reaction, arguments.relayed_effect, is_coupled=arguments.coupled),
                    next(seeds),
                    RUNS_PER_SCREENING,
                )
                for kind in itertools.islice(itertools.cycle(kinds.values()), batch_count)
            ]
            for mode in arguments.modes
            for reaction in REACTIONS
        }
        print(
            "mode", "reaction", *RELAY_COLUMNS, "allowed", "held_hours", "size_ratio", "size_error", sep=" | "
        )
        for (mode, reaction), batches in futures.items():
            counts = Counter()
            for future in batches:
                counts.update(future.result())
            means = [counts["held_hours"] / counts["runs"]]
            means += [counts[x] / max(counts["detections"], 1) for x in ("size_ratio", "size_error")]
            row = [*map(counts.__getitem__, RELAY_COLUMNS), *(f"{x:.2f}" for x in (counts["level"], *means))]
            print(mode, reaction, *row, sep=" | ", flush=True)
            if not arguments.coupled and mode != "unchecked":
                is_exceeded |= exceeds_rate(
                    counts["detections"], counts["runs"], counts["level"] / counts["runs"]
                )
    return is_exceeded


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=1_050_000, help="Uncoupled pairs per rate.")
    parser.add_argument("--rates", type=float, nargs="+", default=[0.01, 0.001, 0.0001])
    parser.add_argument("--kinds", nargs="*", choices=SIGNAL_KINDS, default=list(SIGNAL_KINDS))
    parser.add_argument("--traces", type=Path, help="A directory of *.dat files; each becomes a kind.")
    parser.add_argument("--loops", type=int, default=30, help="Loops per fleet.")
    parser.add_argument("--coupled-fraction", type=float, default=COUPLED_FRACTION, help="Of the pairs.")
    parser.add_argument("--null-confirmations", action="store_true")
    parser.add_argument("--limits", action="store_true", help="Run the signals that break an assumption.")
    parser.add_argument("--relays", type=int, metavar="RUNS", help="Confirmations for each of --modes.")
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES, help="Of the relays.")
    parser.add_argument("--relayed-effect", type=float, default=6.0, help="Their sum, in noise units.")
    parser.add_argument("--coupled", action="store_true", help="With --relays, keep a direct effect of 4.")
    parser.add_argument("--first-seed", type=int, default=0)
    add_run_options(parser)
    arguments = parser.parse_args()
    if arguments.null_confirmations and arguments.tuners == "reactive":
        parser.error("--null-confirmations cannot be combined with --tuners reactive")
    kinds = dict(LIMIT_KINDS) if arguments.limits else {name: SIGNAL_KINDS[name] for name in arguments.kinds}
    for path in sorted(arguments.traces.glob("*.dat")) if arguments.traces else ():
        kinds[path.stem] = SignalKind(trace=load_trace(path))
    if arguments.relays:
        return report_relays(arguments, kinds)
    fleet_pair_count = arguments.loops * (arguments.loops - 1) * (1 - arguments.coupled_fraction)
    fleet_count = math.ceil(arguments.pairs / len(kinds) / fleet_pair_count)
    seeds, is_exceeded = itertools.count(arguments.first_seed), False
    with start_pool(arguments.processes) as pool:
        futures = {
            (rate, name): [
                pool.submit(
                    run_fleet,
                    kind,
                    rate,
                    arguments.loops,
                    arguments.null_confirmations,
                    arguments.tuners,
                    next(seeds),
                    arguments.coupled_fraction,
                )
                for _ in range(fleet_count)
            ]
            for rate in arguments.rates
            for name, kind in kinds.items()
        }
        print("rate", "kind", *COLUMNS, "result", sep=" | ")
        for rate in arguments.rates:
            totals = Counter()
            for name in kinds:
                counts = Counter()
                for future in futures[rate, name]:
                    counts.update(future.result())
                totals.update(counts)
                is_exceeded |= report_counts(rate, name, counts)
            is_exceeded |= report_counts(rate, "all", totals)
    return is_exceeded


if __name__ == "__main__":
    sys.exit(main())
