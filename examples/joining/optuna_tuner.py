"""Tunes the chiller of plant.py with Optuna, as loop cooling-7. See docs/agent.md."""

import json
import os
import time
import urllib.request

import optuna

import vantra
from vantra.agent.integrations.optuna import HoldAtBestCallback, wrap_objective

PLANT_URL = os.environ.get("PLANT_URL", "http://127.0.0.1:7470")
TRIAL_SECONDS = 1.0
TARGET_TEMPERATURE = 19.5


def request_plant(path: str, values: dict[str, float] | None = None) -> dict[str, float]:
    body = None if values is None else json.dumps(values).encode()
    with urllib.request.urlopen(f"{PLANT_URL}/cooling-7/{path}", body, timeout=5) as response:
        return json.load(response)


def create_agent() -> vantra.Agent:
    """The endpoints and the credential come from VANTRA_ENDPOINTS and VANTRA_CREDENTIAL."""
    return vantra.Agent(
        "cooling-7",
        apply=lambda values: request_plant("parameters", values),
        read=lambda: request_plant("channels"),
        read_parameters=lambda: request_plant("parameters"),
        limits={"setpoint": (16, 22)},
    )


def measure_error(agent: vantra.Agent, trial: optuna.Trial) -> float:
    # Follows a diagnosis. Inside `wrap_objective`, this also works for samplers that need a constant range.
    low, high = agent.narrow_range("setpoint", 16.5, 21.5)
    request_plant("parameters", {"setpoint": trial.suggest_float("setpoint", low, high)})
    time.sleep(TRIAL_SECONDS)
    return abs(request_plant("channels")["supply_temp"] - TARGET_TEMPERATURE)


if __name__ == "__main__":
    study = optuna.create_study()
    with create_agent() as agent:
        objective = wrap_objective(agent, lambda trial: measure_error(agent, trial))
        study.optimize(objective, callbacks=[HoldAtBestCallback(agent)])
