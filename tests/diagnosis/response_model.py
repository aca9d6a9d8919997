"""Runs a diagnosis against a function, with the real planner and without a coordinator."""

import numpy as np
from msgspec.structs import replace

from vantra.detection.receiver import ChannelSummary
from vantra.diagnosis.assessment import Assessment
from vantra.diagnosis.cases import Case, list_targets
from vantra.diagnosis.directions import convert_values, round_direction
from vantra.diagnosis.recordings import Recording, Series
from vantra.diagnosis.report import build_diagnosis
from vantra.diagnosis.sustained import FitCache
from vantra.experiment.lag import Lag
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.diagnoses.planner import DiagnosisPlanner
from vantra.planning.rounds.request import RoundRequest
from vantra.protocol.verdicts import Effect, Verdict

MIN_EFFECT = 2.0
NO_LAG = Lag(0.0)


def create_sender(names="a", **fields):
    """Each parameter's value equals its position."""
    return Loop("sender", ("r",), parameters={name: Parameter(-1, 0, 1) for name in names}, **fields)


def diagnose_response(
    compute_effect,
    sender=None,
    *,
    seed=0,
    lag=NO_LAG,
    goal="minimize",
    moment="mean",
    tolerances=(),
    slow_part=None,
    walk_sigma=0.0,
    edit_readings=None,
    max_hold_seconds=1800,
    apply_value=float,
    compute_spread=None,
    max_lag_seconds=None,
    compute_verdict_effect=None,
    **summary_fields,
):
    """Return the diagnosis and the experiments. The noise unit is 1, and the verdict has no lag.

    `slow_part` is a second (compute_effect, lag), which the verdict lacks. `apply_value` is the actuator.
    `compute_spread` gives the standard deviation that a push adds at once, beside an effect on the mean.
    `compute_verdict_effect` replaces `compute_effect` in the verdict, for a response in `edit_readings`.
    """
    parts = [(compute_effect, lag), *([slow_part] if slow_part else [])]
    sender, rng = sender or create_sender(), np.random.default_rng(seed)
    receiver = Loop("receiver", ("r",), (Channel("c", goal=goal, max_lag_seconds=max_lag_seconds),))
    topology = Topology(
        Fleet((Resource("r"),), (sender, receiver), Settings(max_hold_seconds=max_hold_seconds))
    )
    compute_verdict_effect = compute_verdict_effect or compute_effect
    sizes = [
        compute_verdict_effect(**sender.compute_push_values(index)) for index in range(sender.probe_count)
    ]
    effects = tuple(Effect("c", i, x, 0.3, 100, None, moment) for i, x in enumerate(sizes) if abs(x) > 1)
    spreads = [
        compute_spread(**sender.compute_push_values(x)) for x in range(sender.probe_count) if compute_spread
    ]
    effects += tuple(Effect("c", i, x, 0.1 * x, 100, None, "variance") for i, x in enumerate(spreads) if x)
    verdict = Verdict(
        "sender",
        "receiver",
        True,
        "c",
        0,
        1,
        -1,
        1,
        sizes[0],
        0.3,
        0,
        100,
        1,
        0,
        (1,),
        1,
        1,
        0,
        None,
        effects,
    )
    summaries = {"c": ChannelSummary(1.0, MIN_EFFECT, NO_LAG, **summary_fields)}
    case = Case(sender, [verdict], list_targets(topology, verdict, {}, summaries, tolerances))
    planner, recordings, experiments = DiagnosisPlanner(topology), [], []
    fits = FitCache()
    while (assessment := Assessment(case, recordings, 1.0, fits=fits)).requests:
        round_id = len(recordings) + 1
        request = RoundRequest(
            round_id=round_id, sweep_id=2, earliest_start=0, demands={}, seed=seed + round_id
        )
        plan = planner.plan_round(request, {"sender": assessment.requests})
        (experiment,) = plan.experiments
        times = np.arange(plan.start + 7.5, plan.end, 15)
        edges = [(pulse.start, pulse.end) for pulse in experiment.pulses]
        response = rng.normal(0, walk_sigma, len(times)).cumsum() if walk_sigma else np.zeros(len(times))
        applied = [{n: apply_value(v) for n, v in x.items()} for x in experiment.compute_pulse_values(sender)]
        for compute_part, part_lag in parts:
            steps = part_lag.compute_step_responses(times, np.ravel(edges))
            sizes = [compute_part(**values) for values in applied]
            response += sizes @ (steps[::2] - steps[1::2])
        values = rng.normal(100 + response) if moment == "mean" else rng.normal(100, 1 + response)
        if compute_spread:
            steps = NO_LAG.compute_step_responses(times, np.ravel(edges))
            values += rng.normal(0, [compute_spread(**x) for x in applied] @ (steps[::2] - steps[1::2]))
        if edit_readings:
            edit_readings(experiment, times, values)
        pushes = [convert_values(sender, values) for values in experiment.push_values]
        series = {"c": Series(plan.start, times.tolist(), values.tolist())}
        recording = Recording(
            "sender", "receiver", [round_id], pushes, edges, series, experiment.is_sustained
        )
        recordings.append(
            replace(recording, applied_pushes=[round_direction(convert_values(sender, x)) for x in applied])
        )
        experiments.append(experiment)
    return build_diagnosis(assessment, 2, 0.0, {}), experiments
