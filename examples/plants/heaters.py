"""tclab's `TCLabModel`: two heaters that warm each other slowly, on coarsely quantized sensors."""

import contextlib
import io
import random
from collections.abc import Mapping

from tclab import TCLabModel

from examples.plants.runner import run_command
from examples.plants.tuner import TrueEffects
from vantra.clock import Clock
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource

# The sensors round to 0.32 °C, 7 times their noise, so a smaller change may be invisible.
MIN_EFFECT_CELSIUS = 0.5
STEADY_STATE_SECONDS = 3000


class _NoiselessModel(TCLabModel):
    def measurement(self, temperature: float) -> float:
        return temperature


def _create_model(model_type: type[TCLabModel]) -> TCLabModel:
    with contextlib.redirect_stdout(io.StringIO()):  # The constructor prints a banner.
        return model_type(synced=False)


def _set_power(model: TCLabModel, loop_id: str, power: float) -> None:
    (model.Q1 if loop_id == "heater-1" else model.Q2)(power)


def _read_temperature(model: TCLabModel, loop_id: str) -> float:
    return model.T1 if loop_id == "heater-1" else model.T2


class HeaterPlant:
    min_effect = MIN_EFFECT_CELSIUS
    fleet = Fleet(
        resources=(Resource("board"),),
        loops=tuple(
            Loop(
                loop_id,
                resources=("board",),
                parameters={"power": Parameter(low=10, neutral=40, high=70)},
                channels=(
                    Channel(
                        "temperature",
                        goal="minimize",
                        unit="°C",
                        lag_seconds=180,
                        max=80,
                        min_effect_absolute=MIN_EFFECT_CELSIUS,
                    ),
                ),
            )
            for loop_id in ("heater-1", "heater-2")
        ),
    )

    def __init__(self, clock: Clock, seed: int) -> None:
        random.seed(seed)  # tclab draws its noise from the global generator.
        self._model = _create_model(TCLabModel)
        self._clock = clock
        self._started_at = clock.get_time()

    def apply_values(self, loop_id: str, values: Mapping[str, float]) -> None:
        self._model.update(self._clock.get_time() - self._started_at)
        _set_power(self._model, loop_id, values["power"])

    def read_channels(self, loop_id: str) -> dict[str, float]:
        self._model.update(self._clock.get_time() - self._started_at)
        return {"temperature": _read_temperature(self._model, loop_id)}

    def compute_true_effects(self) -> TrueEffects:
        def compute_steady_state(sender: Loop, values: Mapping[str, float], receiver: Loop) -> float:
            model = _create_model(_NoiselessModel)
            _set_power(model, sender.id, values["power"])
            _set_power(model, receiver.id, receiver.parameters["power"].neutral)
            model.update(STEADY_STATE_SECONDS)
            return _read_temperature(model, receiver.id)

        return {
            (sender.id, receiver.id): [
                compute_steady_state(sender, sender.compute_push_values(index), receiver)
                - compute_steady_state(sender, sender.get_neutral_values(), receiver)
                for index in range(sender.probe_count)
            ]
            for sender, receiver in (self.fleet.loops, reversed(self.fleet.loops))
        }


if __name__ == "__main__":
    run_command(HeaterPlant, __doc__)
