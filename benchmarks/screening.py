"""Measure the screening after a sweep on generated fleets, in which every interference is that of a pair.

A finding is false if its sender has no coupling to that channel, and none to a reactive tuner that has one.
"""

import argparse
import logging
import re
from collections import Counter

from vantra.simulation.generator import generate_scenario
from vantra.simulation.generator_options import GeneratorOptions
from vantra.simulation.virtual.runner import run_simulation

VARIED_OPTIONS = {
    "mixed_channels": True,
    "harsh": True,
    "mixed_trial_periods": True,
    "guardrail_fraction": 0.1,
    "faulty_sensor_fraction": 0.05,
    "reactive_fraction": 0.2,
    "converged_fraction": 0.3,
    "non_reporting_fraction": 0.1,
}


class RoundCounter(logging.Handler):
    def __init__(self) -> None:
        super().__init__()
        self.screen_counts, self.test_counts = Counter[str](), Counter[str]()

    def emit(self, record: logging.LogRecord) -> None:
        if match := re.match(r"Planned round \d+ of investigation (\d+): (\w+)", record.getMessage()):
            (self.screen_counts if match[2] == "Screening" else self.test_counts)[match[1]] += 1


def measure_fleet(options: GeneratorOptions) -> None:
    scenario, counter = generate_scenario(options), RoundCounter()
    logger = logging.getLogger("vantra.coordinator.investigations.runner")
    logger.setLevel(logging.INFO)
    logger.addHandler(counter)
    result = run_simulation(scenario, options.seed)
    logger.removeHandler(counter)
    counts, plant = Counter[str](), scenario.plant
    for entry in result.findings:
        counts.update(x.basis for x in entry.excess_noise)
        counts += Counter(suspects=len(entry.suspects), spikes=len(entry.unexplained_channels))
        for finding in entry.findings:
            channel = finding.receiver, finding.channel
            direct = {x.sender for x in plant.couplings if (x.receiver, x.channel) == channel}
            relayed = {
                x.sender for x in plant.couplings if x.receiver in direct & plant.reactive_tuners.keys()
            }
            counts.update(
                "true" if x in direct else "relayed" if x in relayed else "false" for x in finding.senders
            )
    hours, sweep_hours = result.screening_held_loop_hours, result.sweep.progress.held_loop_hours
    print(
        f"seed={options.seed} sweep={sweep_hours:.0f} screening={hours:.1f} held loop-hours "
        f"({hours / sweep_hours:.2%}); "
        f"receivers by screens: {dict(sorted(Counter(counter.screen_counts.values()).items()))}; "
        f"tested: {len(counter.test_counts)}; reports: {dict(counts)}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--loops", type=int, default=100)
    parser.add_argument("--varied", action="store_true", help="With dirty signals and all kinds of tuners.")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        measure_fleet(GeneratorOptions(arguments.loops, seed, **VARIED_OPTIONS if arguments.varied else {}))


if __name__ == "__main__":
    main()
