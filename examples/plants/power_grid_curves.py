"""Diagnoses the harmful couplings of the power grid, and compares the measured points with the solver."""

import argparse
import sys
from typing import NamedTuple

from examples.plants.power_grid import GridPlant, Network
from examples.plants.runner import MAX_SWEEP_SECONDS, create_deployment, map_virtual_plant
from vantra.protocol.diagnoses import Diagnosis, DiagnosisRequest
from vantra.simulation.virtual.runner import run_strictly, start_diagnosis

INTERVAL_STANDARD_ERRORS = 1.96
MIN_COVERAGE = 0.9


class CurveComparison(NamedTuple):
    curve_count: int
    point_count: int
    coverage: float  # The share of points whose 95% interval has the solver's value.
    max_harm_at_limits: float  # By the solver, relative to the tolerance.


def diagnose_grid(seed: int, senders: tuple[str, ...] = ()) -> list[Diagnosis]:
    deployment = create_deployment(seed)
    plant = GridPlant(deployment.event_loop, seed)

    async def run_diagnosis() -> list[Diagnosis]:
        await map_virtual_plant(deployment, plant, seed)
        sweep = await start_diagnosis(deployment, DiagnosisRequest(senders))
        await deployment.wait_for_sweep(sweep, 2 * MAX_SWEEP_SECONDS)
        views = [
            await deployment.nodes[0].coordinator.diagnoses.get_diagnosis(x.id) for x in plant.fleet.loops
        ]
        return [view.diagnosis for view in views if view.diagnosis]

    return run_strictly(deployment.event_loop, run_diagnosis())


def compare_curves(diagnoses: list[Diagnosis]) -> CurveComparison:
    network = Network()
    baseline = network.solve_voltages()

    def solve_effect(sender: str, receiver: str, scaling: float) -> float:
        network.scalings = dict.fromkeys(network.scalings, 1.0) | {sender: scaling}
        return network.solve_voltages()[receiver] - baseline[receiver]

    channels = [(diagnosis, channel) for diagnosis in diagnoses for channel in diagnosis.channels]
    errors = [
        abs(point.effect - solve_effect(diagnosis.sender, channel.receiver, point.value)) / point.effect_error
        for diagnosis, channel in channels
        for point in channel.curves[0].points
    ]
    harms = [
        -solve_effect(x.sender, channel.receiver, x.limits[0].high) / channel.tolerance
        for x, channel in channels
    ]
    coverage = sum(error <= INTERVAL_STANDARD_ERRORS for error in errors) / len(errors)
    return CurveComparison(len(channels), len(errors), round(coverage, 3), round(max(harms), 2))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    comparison = compare_curves(diagnose_grid(parser.parse_args().seed))
    print(*(f"{name}: {value}" for name, value in comparison._asdict().items()), sep="\n")
    sys.exit(0 if comparison.coverage >= MIN_COVERAGE else 1)
