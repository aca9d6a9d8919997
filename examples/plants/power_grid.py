"""pandapower's CIGRE low-voltage network: 15 loads, each of which measures its own bus voltage.

The fleet declares one resource, so the sweep has to discover the network's three feeders.
"""

import random
from collections.abc import Mapping

import pandapower
from pandapower.networks import create_cigre_network_lv

from examples.plants.runner import run_command
from examples.plants.tuner import TrueEffects
from vantra.clock import Clock
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource

PHASE_VOLTS = 400 / 3**0.5
NOISE_VOLTS = 0.05


class Network:
    def __init__(self) -> None:
        self._network = create_cigre_network_lv()
        self.scalings = {name.replace("Load ", "load-"): 1.0 for name in self._network.load.name}

    def solve_voltages(self) -> dict[str, float]:
        network = self._network
        network.load["scaling"] = list(self.scalings.values())
        # Only the loads change, so the admittance matrix of the previous run is reused.
        pandapower.runpp(network, numba=False, recycle={"bus_pq": True, "trafo": False, "gen": False})
        voltages = network.res_bus.vm_pu[network.load.bus] * PHASE_VOLTS
        return dict(zip(self.scalings, voltages, strict=True))


class GridPlant:
    def __init__(self, clock: Clock, seed: int) -> None:
        """A power flow has no dynamics, so `clock` is unused."""
        self._network = Network()
        self._voltages: dict[str, float] | None = None
        self._rng = random.Random(seed)
        self.fleet = Fleet(
            resources=(Resource("grid"),),
            loops=tuple(
                Loop(
                    loop_id,
                    resources=("grid",),
                    parameters={"scaling": Parameter(low=0.7, neutral=1.0, high=1.3)},
                    channels=(Channel("voltage", goal="maximize", unit="V", max_lag_seconds=0),),
                )
                for loop_id in self._network.scalings
            ),
        )
        self.min_effect = self.fleet.settings.min_effect * NOISE_VOLTS

    def apply_values(self, loop_id: str, values: Mapping[str, float]) -> None:
        self._network.scalings[loop_id] = values["scaling"]
        self._voltages = None

    def read_channels(self, loop_id: str) -> dict[str, float]:
        self._voltages = self._voltages or self._network.solve_voltages()
        return {"voltage": self._rng.gauss(self._voltages[loop_id], NOISE_VOLTS)}

    def compute_true_effects(self) -> TrueEffects:
        network = Network()
        baseline = network.solve_voltages()
        effects: TrueEffects = {}
        for sender in self.fleet.loops:
            for index in range(sender.probe_count):
                network.scalings[sender.id] = sender.compute_push_values(index)["scaling"]
                for receiver_id, voltage in network.solve_voltages().items():
                    if receiver_id != sender.id:
                        # Rounding removes the solver's residual between separate feeders.
                        effect = round(voltage - baseline[receiver_id], 4)
                        effects.setdefault((sender.id, receiver_id), []).append(effect)
            network.scalings[sender.id] = sender.parameters["scaling"].neutral
        return effects


if __name__ == "__main__":
    run_command(GridPlant, __doc__)
