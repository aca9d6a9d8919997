"""Compares one sweep's map with the truth."""

import math
import random
from dataclasses import dataclass, field

from benchmarks.composed_plants.plant import ComposedPlant
from benchmarks.composed_plants.sweep import BYSTANDER, PARAMETER, RECEIVER, SENDER, SweepResult
from benchmarks.composed_plants.truth import PAIR_COUNT, Response, Truth, measure_responses
from vantra.protocol.views import EffectView, PairStatus, VerdictView
from vantra.simulation.timeline import Timeline
from vantra.simulation.virtual.deployment import FIRST_UNIX_TIME

STEADY_STATE_SECONDS = 1800.0  # The default cap on a hold.
MAX_STATED_ERRORS = 3
MAX_RELATIVE_ERROR = 0.25
CLEARED_STATUSES = (PairStatus.UNCOUPLED, PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE)


@dataclass(frozen=True)
class Size:
    """A listed change of the mean, beside the true ones. All are in the channel's unit."""

    position: float
    effect: float
    effect_error: float
    push_seconds: float  # The longest push that the verdict states.
    true_after_push: float
    true_steady_state: float
    matches_push: bool
    matches_steady_state: bool


@dataclass(frozen=True)
class Outcome:
    seed: int
    block_types: tuple[str, ...]
    true_effect: float  # In noise units, like `true_harm`.
    true_harm: float
    status: str  # "coupled", "cleared", "undecided" or "error".
    reason: str = ""  # Of an undecided pair or an error.
    is_only_helpful: bool = False  # The pair is coupled, and no listed effect is harmful.
    sizes: list[Size] = field(default_factory=list)
    bystander_status: str = "error"  # Of the uncoupled sender on the same channel.
    uncoupled_count: int = 0
    false_detection_count: int = 0
    sweep_hours: float = 0.0
    held_loop_hours: float = 0.0
    cpu_seconds: float = 0.0


def compute_true_harm(plant: ComposedPlant, truth: Truth) -> float:
    return truth.compute_peak([1 if plant.goal == "minimize" else -1])


def classify_status(status: PairStatus) -> str:
    return (
        "coupled"
        if status is PairStatus.COUPLED
        else "cleared"
        if status in CLEARED_STATUSES
        else "undecided"
    )


def score_size(effect: EffectView, response: Response) -> Size:
    def matches_change(true_change: float, true_error: float) -> bool:
        tolerance = MAX_STATED_ERRORS * math.hypot(effect.effect_error, true_error)
        return abs(effect.effect - true_change) <= max(tolerance, MAX_RELATIVE_ERROR * abs(true_change))

    push_seconds = effect.longest_push_seconds or STEADY_STATE_SECONDS
    after_push, steady_state = response.get_change(push_seconds), response.get_change(STEADY_STATE_SECONDS)
    if effect.horizon_seconds:  # A rate, which is compared as the change within its horizon.
        after_push, steady_state = (
            response.compute_rate(x, effect.horizon_seconds) for x in (push_seconds, STEADY_STATE_SECONDS)
        )
    return Size(
        effect.push_values[PARAMETER],
        effect.effect,
        effect.effect_error,
        push_seconds,
        after_push[0],
        steady_state[0],
        matches_change(*after_push),
        matches_change(*steady_state),
    )


def score_sizes(plant: ComposedPlant, verdict: VerdictView, seed: int) -> list[Size]:
    """The paired runs are at the times of the verdict's evidence, since a gain may change."""
    rng = random.Random(f"{seed}/sizes")
    spans = verdict.evidence_spans
    times = [
        rng.uniform(*span) - FIRST_UNIX_TIME
        for span in rng.choices(spans, [end - start + 1 for start, end in spans], k=PAIR_COUNT)
    ]
    responses = measure_responses(plant, times, STEADY_STATE_SECONDS, rng)
    return [score_size(x, responses[x.push_values[PARAMETER]]) for x in verdict.effects if x.moment == "mean"]


def score_sweep(seed: int, plant: ComposedPlant, truth: Truth, result: SweepResult) -> Outcome:
    pair, sweep = result.pairs[SENDER, RECEIVER], result.sweep
    status = classify_status(pair.status)
    uncoupled = [view for key, view in result.pairs.items() if key != (SENDER, RECEIVER)]
    holds = Timeline(result.actuations, []).holds.values()
    return Outcome(
        seed,
        plant.block_types,
        truth.compute_peak(),
        compute_true_harm(plant, truth),
        status,
        str(pair.reason or pair.status) if status == "undecided" else "",
        status == "coupled" and not any(effect.harmful for effect in pair.verdict.effects),
        score_sizes(plant, pair.verdict, seed) if status == "coupled" else [],
        classify_status(result.pairs[BYSTANDER, RECEIVER].status),
        len(uncoupled),
        sum(view.status is PairStatus.COUPLED for view in uncoupled),
        ((sweep.finished_at or math.inf) - sweep.started_at) / 3600,
        sum(end - start for intervals in holds for start, end in intervals) / 3600,
    )
