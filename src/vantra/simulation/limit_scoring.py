"""Scores recommended limits against the ground truth: the harm removed, and the harmless range kept."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vantra.diagnosis.cases import compute_harm
from vantra.experiment.lag import FloatArray
from vantra.fleet.positions import compute_position
from vantra.protocol.diagnoses import ParameterLimit
from vantra.simulation.ground_truth import compute_noise_unit
from vantra.simulation.run_record import RunRecord
from vantra.simulation.scenario import Scenario
from vantra.simulation.scoring import score_run
from vantra.simulation.sensor import compute_response

Side = tuple[str, str, int]  # A loop, one of its parameters, and -1 for low or 1 for high.

STEP_COUNT = 100
REMOVED_HARM = 1.25  # A harm up to this multiple of `min_effect` counts as removed.
# A diagnosis produces no verdicts.
_VERDICT_VIOLATIONS = ("pairs_without_verdict", "misses", "marginal_misses")


class LimitScore(NamedTuple):
    harmful_effects: int
    removed_fraction: float
    kept_range_fraction: float
    held_loop_hours: float
    sweep_hours: float
    violations: list[str]


def score_limits(scenario: Scenario, record: RunRecord, limits: Sequence[ParameterLimit]) -> LimitScore:
    loops, allowed = {loop.id: loop for loop in scenario.fleet.loops}, {}
    for limit in limits:
        if parameter := loops[limit.loop].parameters.get(limit.parameter):
            for sign, value, extreme in ((-1, limit.low, parameter.low), (1, limit.high, parameter.high)):
                step = round(STEP_COUNT * min(abs(compute_position(parameter, value)), 1))
                allowed[limit.loop, limit.parameter, sign] = STEP_COUNT if value == extreme else step
    safe: dict[Side, int] = {}
    remaining_harms = []
    for curves in _list_harm_curves(scenario):
        for side, harms in curves.items():
            if harms.max() >= 1:
                safe[side] = min(safe.get(side, STEP_COUNT), int(np.argmax(harms >= 1)) - 1)
        if max(harms.max() for harms in curves.values()) > REMOVED_HARM:
            remaining_harms.append(
                max(x[: allowed.get(side, STEP_COUNT) + 1].max() for side, x in curves.items())
            )
    kept_steps = sum(min(step, allowed.get(side, step)) for side, step in safe.items())
    kept_steps -= sum(STEP_COUNT - step for side, step in allowed.items() if side not in safe)
    score = score_run(scenario, record)
    return LimitScore(
        len(remaining_harms),
        float(np.mean(np.array(remaining_harms or [0.0]) <= REMOVED_HARM)),
        1 - (sum(safe.values()) - kept_steps) / max(sum(safe.values()), STEP_COUNT),
        score.held_loop_hours,
        score.sweep_hours,
        [name for name in score.violations if name not in _VERDICT_VIOLATIONS],
    )


def _list_harm_curves(scenario: Scenario) -> list[dict[Side, FloatArray]]:
    """Return, per sender, channel and moment, the harm in multiples of `min_effect` at each step."""
    plant, settings = scenario.plant, scenario.fleet.settings
    loops = {loop.id: loop for loop in scenario.fleet.loops}
    responses: dict[tuple[str, ...], dict[Side, FloatArray]] = defaultdict(dict)
    for coupling in plant.couplings:
        curves = responses[coupling.sender, coupling.receiver, coupling.channel, coupling.moment]
        for sign in (-1, 1):
            side = coupling.sender, coupling.parameter, sign
            curve = [compute_response(coupling, sign * step / STEP_COUNT) for step in range(STEP_COUNT + 1)]
            curves[side] = np.array(curve) + curves.get(side, 0.0)
    harm_curves = []
    for (_, receiver_id, channel_id, moment), curves in responses.items():
        receiver = loops[receiver_id]
        channel = next(channel for channel in receiver.channels if channel.id == channel_id)
        min_effect = channel.min_effect_absolute or settings.min_effect * compute_noise_unit(
            plant.channels[receiver_id][channel_id],
            [x for x in plant.disturbances if x.resource in receiver.get_channel_resources(channel)],
            receiver.get_trial_seconds(settings),
        )
        goal = None if moment == "variance" else channel.goal
        harm_curves.append({side: compute_harm(goal, curve) / min_effect for side, curve in curves.items()})
    return harm_curves
