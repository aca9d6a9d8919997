"""Fleets with default settings in which most couplings are of one case of the detection contract."""

import random
from collections import Counter
from collections.abc import Mapping
from typing import Literal, NamedTuple, Protocol

from msgspec.structs import replace

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.simulation.ground_truth import (
    SINGLE_PARAMETER_MULTIPLE,
    Pair,
    compute_noise_unit,
    compute_required_multiple,
)
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario

# Per resource: its loops, and how many of them receive a coupling of the case, and an ordinary one.
MEMBER_COUNT = 12
CASE_RECEIVER_COUNT = 6
ORDINARY_RECEIVER_COUNT = 2
# Multiples of `min_effect`.
ORDINARY_MULTIPLE = 4
STRONG_NEIGHBOR_MULTIPLE = 10
MAX_SIZING_ERROR = 0.25

_PARAMETERS = dict.fromkeys(("batch_size", "interval"), Parameter(-1.0, 0.0, 1.0))
_SHAPES: tuple[Literal["linear", "dead_zone", "quadratic"], ...] = ("linear", "dead_zone", "quadratic")
_SIDES: tuple[Literal["both", "high", "low"], ...] = ("both", "high", "low")


class ContractCase(NamedTuple):
    own_lag_seconds: float = 0.0
    time_constant_seconds: float | None = None
    delay_seconds: float | None = None
    moment: Literal["mean", "variance"] = "mean"
    is_cancelled: bool = False  # The sender's other parameter has the opposite effect.
    # Why no push of all parameters shows the strong neighbor of each receiver of the case.
    strong_neighbor: Literal["cancelling", "midrange_peak", "excluded"] | None = None
    declared_lag_seconds: float = 0.0
    max_lag_seconds: float | None = None


CONTRACT_CASES = {
    "control": ContractCase(),
    "twice_own_lag": ContractCase(30, 60),
    "faster_than_own_lag": ContractCase(90, 0),
    "six_times_own_lag": ContractCase(30, 180),
    **{f"lag_{seconds}": ContractCase(time_constant_seconds=seconds) for seconds in (60, 180, 600)},
    **{f"delay_{seconds}": ContractCase(delay_seconds=seconds) for seconds in (60, 135, 300)},
    "lag_and_delay": ContractCase(time_constant_seconds=240, delay_seconds=50),
    "lag_and_long_delay": ContractCase(time_constant_seconds=60, delay_seconds=130),
    "cancelling": ContractCase(is_cancelled=True),
    "variance": ContractCase(moment="variance"),
    "lagged_variance": ContractCase(30, moment="variance"),
    "beside_cancelling": ContractCase(strong_neighbor="cancelling"),
    "beside_midrange_peak": ContractCase(strong_neighbor="midrange_peak"),
    "beside_excluded": ContractCase(strong_neighbor="excluded"),
    "lag_beside_excluded": ContractCase(time_constant_seconds=180, strong_neighbor="excluded"),
    "variance_beside_excluded": ContractCase(moment="variance", strong_neighbor="excluded"),
    "twice_own_lag_beside_midrange_peak": ContractCase(30, 60, strong_neighbor="midrange_peak"),
}


def _add_cancellation(coupling: Coupling) -> list[Coupling]:
    [other] = _PARAMETERS.keys() - {coupling.parameter}
    return [coupling, replace(coupling, parameter=other, gain=-coupling.gain)]


def _hide_from_probes(case: ContractCase, coupling: Coupling) -> list[Coupling]:
    if case.strong_neighbor == "midrange_peak":
        return [
            replace(coupling, shape="saturation"),
            replace(coupling, shape="dead_zone", gain=-coupling.gain),
        ]
    return _add_cancellation(coupling) if case.strong_neighbor == "cancelling" else [coupling]


def _draw_model(case: ContractCase, rng: random.Random) -> ChannelModel:
    return ChannelModel(
        sigma=1.0,
        offset=rng.uniform(100, 5000),
        own_gain=rng.choice((-1, 1)) * rng.uniform(200, 2000),
        time_constant_seconds=case.own_lag_seconds,
        tail_df=rng.choice((0, 0, 0, 5)),
        ar_sigma=rng.uniform(0, 0.5),
        ar_seconds=rng.uniform(30, 200),
        walk_sigma=rng.uniform(0, 0.15),
        ramp_per_hour=rng.uniform(-10, 10),
    )


def build_case_scenario(
    case: ContractCase, factor: float, resource_count: int, seed: int
) -> tuple[Scenario, list[Coupling]]:
    """Return the scenario, and its couplings of `factor` times the smallest size that `case` must find."""
    rng, settings = random.Random(seed), Settings()
    channels = (
        Channel("load", None, "minimize", case.declared_lag_seconds, max_lag_seconds=case.max_lag_seconds),
    )
    resources = [f"resource-{index}" for index in range(resource_count)]
    loops: list[Loop] = []
    plant, couplings, case_couplings = PlantModel({}), [], []

    def draw_coupling(sender: str, resource: str, receiver: str, multiple: float) -> Coupling:
        unit = compute_noise_unit(plant.channels[receiver]["load"], (), settings.trial_seconds)
        gain = rng.choice((-1, 1)) * multiple * settings.min_effect * unit
        parameter, shape = rng.choice(list(_PARAMETERS)), rng.choice(_SHAPES)
        return Coupling(sender, parameter, resource, receiver, "load", shape, gain, side=rng.choice(_SIDES))

    for resource in resources:
        neighbor, *members = (f"{resource}-loop-{index}" for index in range(MEMBER_COUNT))
        loops += (Loop(x, (resource,), channels, _PARAMETERS) for x in (neighbor, *members))
        plant.channels.update({x: {"load": _draw_model(case, rng)} for x in (neighbor, *members)})
        if case.strong_neighbor == "excluded":
            plant.unavailable_loops[neighbor] = "excluded"
        for index, receiver in enumerate(rng.sample(members, CASE_RECEIVER_COUNT + ORDINARY_RECEIVER_COUNT)):
            sender = rng.choice([x for x in members if x != receiver])
            if index >= CASE_RECEIVER_COUNT:
                couplings.append(draw_coupling(sender, resource, receiver, ORDINARY_MULTIPLE))
                continue
            coupling = replace(
                draw_coupling(
                    sender, resource, receiver, factor * SINGLE_PARAMETER_MULTIPLE**case.is_cancelled
                ),
                time_constant_seconds=case.time_constant_seconds,
                delay_seconds=case.delay_seconds,
                moment=case.moment,
            )
            multiple = compute_required_multiple(
                coupling, plant.channels[receiver]["load"], settings.trial_seconds
            )
            case_couplings.append(coupling := replace(coupling, gain=multiple * coupling.gain))
            couplings += _add_cancellation(coupling) if case.is_cancelled else [coupling]
            if case.strong_neighbor:
                strong = draw_coupling(neighbor, resource, receiver, STRONG_NEIGHBOR_MULTIPLE)
                couplings += _hide_from_probes(case, replace(strong, shape="linear", side="both"))
    fleet = Fleet(tuple(map(Resource, resources)), tuple(loops), settings)
    return Scenario(fleet, replace(plant, couplings=tuple(couplings))), case_couplings


class _Verdict(Protocol):
    @property
    def coupled(self) -> bool: ...
    @property
    def effect(self) -> float: ...
    @property
    def effect_error(self) -> float: ...


def count_outcomes(
    scenario: Scenario, couplings: list[Coupling], verdicts: Mapping[Pair, _Verdict]
) -> Counter[str]:
    """Count the verdicts on a result of `build_case_scenario`. A coupling without a verdict is missed."""
    planted = {(x.sender, x.receiver) for x in scenario.plant.couplings}
    available_count = MEMBER_COUNT - bool(scenario.plant.unavailable_loops)
    counts = Counter(
        coupled=len(couplings),
        undecided=len(scenario.fleet.resources) * available_count * (available_count - 1) - len(verdicts),
        uncoupled=len(verdicts.keys() - planted),
        false=sum(verdicts[pair].coupled for pair in verdicts.keys() - planted),
    )
    for coupling in couplings:
        verdict = verdicts.get((coupling.sender, coupling.receiver))
        if verdict and verdict.coupled:
            error = abs(abs(verdict.effect) - abs(coupling.gain))
            counts["missized"] += error > MAX_SIZING_ERROR * abs(coupling.gain)
            counts["beyond_two_errors"] += error > 2 * verdict.effect_error
        else:
            counts["missed"] += 1
    return counts
