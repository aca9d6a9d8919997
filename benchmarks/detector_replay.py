"""Record the detector's inputs in simulated sweeps, and replay them to time it or to compare two versions.

python -m benchmarks.detector_replay record DIRECTORY jobs:1 ordinary:1 varied:2 composed:0-19 irregular:0-9
python -m benchmarks.detector_replay replay DIRECTORY --save BEFORE
python -m benchmarks.detector_replay replay DIRECTORY --compare BEFORE

A sweep of the kind `jobs` has a coordinator and agents. Its analyses are replayed as a node's analysis
process runs them, from and to their stored form. The other kinds time only the detector.

Each analysis starts from its recorded state, so a difference does not spread to later ones. The files are
pickles: replay only those that you have recorded.
"""

import argparse
import gc
import math
import pickle
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.composed_plants.sweep import run_sweep
from benchmarks.composed_plants.truth import compose_plant
from benchmarks.random_responses import create_sweep
from benchmarks.varied_generator import generate_varied_scenario
from vantra.coordinator.analysis import child
from vantra.coordinator.analysis.detector_service import DetectorService
from vantra.coordinator.analysis.hold_inputs import decode_inputs
from vantra.detection.analysis import HoldContext, analyze_hold, compile_detector
from vantra.detection.evidence import TEST_DTYPE, decode_evidence
from vantra.experiment.demand import CHANNEL_DTYPE, NEIGHBOR_DTYPE, REQUEST_DTYPE, decode_payload
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.topology import Topology
from vantra.simulation import ideal_sweep
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.virtual.runner import run_simulation

ORDINARY_LOOP_COUNT = 100
MAX_ROUND_COUNT = 60
RELATIVE_TOLERANCE = 1e-4  # The stored estimates are float32.
SWEEPS = {
    "ordinary": lambda x: run_ideal_sweep(generate_scenario(GeneratorOptions(ORDINARY_LOOP_COUNT, x)), x),
    "jobs": lambda x: run_simulation(generate_scenario(GeneratorOptions(ORDINARY_LOOP_COUNT, x)), x),
    "varied": lambda x: run_ideal_sweep(generate_varied_scenario(x, None), x),
    "composed": lambda x: run_sweep(compose_plant(x, 10.0, 300.0)[0], x),
    "irregular": lambda x: create_sweep(x)[1].run_to_deadline(),
}


def run_ideal_sweep(scenario, seed):
    """A simulation of this size would run its analyses in other processes."""
    ideal_sweep.IdealSweep(scenario, seed).run_rounds(MAX_ROUND_COUNT)


def record_sweep(directory, max_count, kind, seed):
    """Save at most `max_count` evenly spaced analyses of one sweep."""
    calls = []

    def record_call(state, observation, context):
        index, logs = context.round_index, dict(context.trial_logs)
        calls.append(
            (
                state,
                observation,
                index.topology.fleet,
                index.plan,
                context.leases,
                context.reported_holds,
                logs,
            )
        )
        return analyze_hold(state, observation, context)

    def record_job(service, job, state, run_detector=DetectorService._run_detector):
        calls.append(msgspec.msgpack.encode((state, job.inputs)))
        return run_detector(service, job, state)

    with ExitStack() as patches:
        if kind == "jobs":
            patches.enter_context(mock.patch.object(DetectorService, "_run_detector", record_job))
        for module in () if kind == "jobs" else (child, ideal_sweep):
            patches.enter_context(mock.patch.object(module, "analyze_hold", record_call))
        SWEEPS[kind](seed)
    sample = calls[:: math.ceil(len(calls) / max_count)]
    (directory / f"{kind}-{seed}.pickle").write_bytes(pickle.dumps(sample))


def load_calls(path):
    """Return the arguments of `analyze_hold`. As in a node, the holds of a round share its index."""
    topologies, indexes, calls = {}, {}, []
    for state, observation, fleet, plan, *fields in pickle.loads(path.read_bytes()):
        if id(fleet) not in topologies:
            topologies[id(fleet)] = Topology(fleet)
        if id(plan) not in indexes:
            indexes[id(plan)] = RoundIndex(topologies[id(fleet)], plan)
        calls.append((state, observation, HoldContext(indexes[id(plan)], *fields)))
    return calls


def run_job(data):
    """Return the result of the detector, which the job goes on to encode."""
    state, inputs = msgspec.msgpack.decode(data, type=child.AnalysisArguments)
    results = []

    def run_detector(*arguments):
        results.append(analyze_hold(*arguments))
        return results[0]

    msgspec.msgpack.encode(child.analyze_stored_hold(state, *decode_inputs(inputs), run_detector))
    return results[0]


def describe_demand(demand):
    """Decode the tables, so that their numbers are compared within the tolerance."""
    if not demand.payload:
        return demand
    payload = decode_payload(demand.payload)
    dtypes = {"requests": REQUEST_DTYPE, "neighbors": NEIGHBOR_DTYPE, "channels": CHANNEL_DTYPE}
    tables = {x: np.frombuffer(getattr(payload, x), dtype) for x, dtype in dtypes.items()}
    columns = {x: [table[name].tolist() for name in table.dtype.names] for x, table in tables.items()}
    return replace(demand, payload=replace(payload, **columns))


def describe_analysis(analysis):
    """Return the outputs by name, as built-in types."""
    evidence, outputs = decode_evidence(analysis.state), defaultdict(list)
    for channel in evidence.channels:
        tests = np.frombuffer(channel.tests, TEST_DTYPE)
        for name in TEST_DTYPE.names:
            outputs[f"tests.{name}"].append(tests[name].tolist())
        for neighbor in channel.neighbors.values():
            neighbor.curves = {
                x: replace(y, terms=y.get_terms().tolist()) for x, y in neighbor.curves.items()
            }
        for name in ("neighbors", "noise", "own_lag", "sensor", "baseline"):
            outputs[name].append(getattr(channel, name))
        outputs["looks"].append([segment.looks for segment in channel.segments])
    for pair in evidence.pairs:
        for name, value in msgspec.structs.asdict(pair).items():
            outputs[f"pairs.{name}"].append(value)
    outputs.update(
        demand=describe_demand(analysis.demand), verdicts=analysis.new_verdicts, voids=analysis.voids
    )
    return msgspec.to_builtins(outputs, builtin_types=[bytes], enc_hook=lambda x: x.item())


def is_close(actual, expected):
    """Fields that were appended to a stored struct are ignored."""
    if isinstance(actual, float) and isinstance(expected, float):
        return math.isclose(actual, expected, rel_tol=RELATIVE_TOLERANCE, abs_tol=1e-6) or (
            math.isnan(actual) and math.isnan(expected)
        )
    if isinstance(actual, dict) and isinstance(expected, dict):
        return actual.keys() == expected.keys() and all(is_close(actual[x], expected[x]) for x in expected)
    if isinstance(actual, list | tuple) and isinstance(expected, list | tuple):
        return len(actual) == len(expected) and all(map(is_close, actual, expected))
    return actual == expected


def replay_sweep(save_directory, reference_directory, step, path):
    """Return the CPU seconds of each analysis, and the names of the outputs that differ, by its index."""
    compile_detector()
    seconds, outputs, differences = [], {}, {}
    if path.name.startswith("jobs"):
        calls = [partial(run_job, x) for x in pickle.loads(path.read_bytes())]
    else:
        calls = [partial(analyze_hold, *x) for x in load_calls(path)]
    bytes(child.MMAP_THRESHOLD_BYTES)
    gc.set_threshold(100_000)  # This and the previous line are as in a node's analysis process.
    for index, call in list(enumerate(calls))[::step]:
        started_at = time.process_time()
        analysis = call()
        seconds.append(time.process_time() - started_at)
        outputs[index] = describe_analysis(analysis)
    if save_directory:
        (save_directory / path.name).write_bytes(pickle.dumps(outputs))
    if reference_directory:
        references = pickle.loads((reference_directory / path.name).read_bytes())
        for index, actual in outputs.items():
            expected = references[index]
            if names := [x for x in expected if x in actual and not is_close(actual[x], expected[x])]:
                differences[index] = names
    return seconds, differences


def replay_sweeps(pool, arguments):
    paths = sorted(arguments.directory.glob(f"{arguments.kind}*.pickle"), key=lambda x: -x.stat().st_size)
    if arguments.save:
        arguments.save.mkdir(exist_ok=True)
    results = pool.map(partial(replay_sweep, arguments.save, arguments.compare, arguments.step), paths)
    seconds_by_kind, name_counts, examples = defaultdict(list), Counter(), []
    for path, (seconds, differences) in zip(paths, results, strict=True):
        seconds_by_kind[path.stem.partition("-")[0]] += seconds
        name_counts.update(name for names in differences.values() for name in names)
        examples += (f"{path.stem}:{index}" for index in differences)
    for kind, seconds in sorted(seconds_by_kind.items()):
        mean, (median, tail) = 1000 * np.mean(seconds), 1000 * np.percentile(seconds, [50, 99])
        print(f"{kind}: {len(seconds)} analyses, mean {mean:.1f} ms, median {median:.1f}, p99 {tail:.0f}")
    if arguments.compare:
        print(f"{len(examples)} differ", dict(name_counts), *examples[:10])
    return bool(examples)


def parse_sweeps(text):
    kind, _, seeds = text.partition(":")
    first, _, last = seeds.partition("-")
    return [(kind, seed) for seed in range(int(first), int(last or first) + 1)]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=("record", "replay"))
    parser.add_argument("directory", type=Path)
    parser.add_argument("sweeps", nargs="*", type=parse_sweeps, metavar="KIND:FIRST_SEED[-LAST_SEED]")
    parser.add_argument("--max-count", type=int, default=600, help="Recorded analyses of one sweep.")
    parser.add_argument("--kind", default="", choices=("", *SWEEPS), help="Replay only these sweeps.")
    parser.add_argument("--step", type=int, default=1, help="Replay every STEP-th analysis.")
    parser.add_argument("--save", type=Path, help="Directory for the outputs.")
    parser.add_argument("--compare", type=Path, help="Exit with status 1 if they differ from these.")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    threadpool_limits(1)
    with ProcessPoolExecutor(arguments.processes) as pool:
        if arguments.command == "replay":
            return replay_sweeps(pool, arguments)
        arguments.directory.mkdir(exist_ok=True)
        kinds, seeds = zip(*(sweep for sweeps in arguments.sweeps for sweep in sweeps), strict=True)
        list(pool.map(partial(record_sweep, arguments.directory, arguments.max_count), kinds, seeds))
        return False


if __name__ == "__main__":
    raise SystemExit(main())
