"""Test a train whose bystanders keep optimizing, with their trials aligned to its cells (P6).

A bystander may relay every earlier cell, so a reading is independent only of its own cell's draw. Each cell
divides the attempt's level between its two outcomes, by a rule that uses nothing later than its reading. The
level is then a martingale on an uncoupled pair, and a detection needs it to reach 1.
docs/detection.md has the whole argument.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import ChannelState
from vantra.detection.confirmation import budget, cfar
from vantra.detection.confirmation.priors import estimate_effect
from vantra.detection.evidence import Neighbor
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.model import kalman
from vantra.detection.model.design import DRIFT_PER_TRIAL, compute_median
from vantra.detection.plan_changes import list_members
from vantra.detection.readings.phases import CompletedPush, HoldContext, Push
from vantra.detection.readings.sensor import MAX_READING
from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import recover_schedule
from vantra.leasing.rules import compute_push_end
from vantra.protocol.alignment import EARLIEST_WRITE_OFFSET, LATEST_WRITE_OFFSET
from vantra.protocol.records import Observation
from vantra.protocol.rounds import Experiment, TrainDesign

# After this many trains without a decision, relays may be taking the power away, so the bystanders hold.
MAX_ALIGNED_TRAIN_COUNT = 2
# They also do after a train with a response of this many standard errors that comes one cell late.
MAX_RELAY_SCORE = 2.5
# The rest affects only the power. It has the readings that precede a train, at most and as predicted.
MAX_LEAD_COUNT, USUAL_LEAD_COUNT = 20, 6
TRANSIENT_DEVIATION = 1e4  # In noise units.
# As fractions of the effect: its least error, and the prior deviation of a response one cell later.
MIN_EFFECT_ERROR, RELAY_DEVIATION = 0.2, 0.2
DEGREES_OF_FREEDOM = 6  # Of a reading's Student t distribution.
MAX_INNOVATION_SCORE = 2.5  # A larger innovation moves the prediction no further.
MAX_READING_ERROR_CELLS = 0.5 + EARLIEST_WRITE_OFFSET


def _has_plain_response(channel: ChannelState, test: int) -> bool:
    """Return whether the test shows as a lagged change of the mean, in one timely reading of each cell."""
    sender, probe = channel.tests[test].item()[:2]
    model, cell_seconds = channel.model, channel.settings.trial_seconds
    neighbor, sensor = model.neighbors.get(sender, Neighbor()), model.sensor
    return not (
        channel.tests["is_variance"][test]
        or channel.tests["width_seconds"][test] > cell_seconds
        or channel.is_misdescribed(sender)
        or channel.is_level
        or model.counter.is_counter
        or neighbor.shapes
        or probe in neighbor.raw_responses
        or model.own_lag.shape
        or model.noise.lines
        or sensor.is_coarse
        or sensor.is_often_stuck
        or sensor.caused_values
        or sensor.list_error_codes()
        or sensor.spread_seconds > 2 * MAX_READING_ERROR_CELLS * cell_seconds
        or not channel.period_seconds == channel.trial_seconds == cell_seconds
    )


def offer_aligned_train(ledger: Ledger, suspect: Suspect) -> tuple[int, float, float] | None:
    """Return an entry of `DemandPayload.aligned_trains`, or None if the bystanders must hold.

    They do after an attempt that has failed or that a misaligned train has spent, and once relays have shown.
    """
    channel, rate = ledger.channels[suspect.channel], ledger.settings.false_alarm_rate
    sender = int(channel.tests["sender"][suspect.test])
    pair, noise = ledger.pairs[sender], channel.model.noise
    if attempt := pair.attempt:
        is_early, level = attempt.is_first and len(attempt.traces) < MAX_ALIGNED_TRAIN_COUNT, attempt.level
    else:
        is_early = budget.is_first_attempt(pair, rate)
        level = budget.compute_level(pair, budget.compute_pool_debit(ledger.evidence, rate))
    if pair.needs_held_relays or not (
        is_early and noise.scale and _has_plain_response(channel, suspect.test)
    ):
        return None
    lag = channel.build_signal_model().get_lag(sender)
    step = estimate_effect(channel, suspect.test) / noise.scale
    step *= lag.compute_step_responses(np.array([channel.trial_seconds / 2]), np.zeros(1)).item()
    trials = np.arange(USUAL_LEAD_COUNT + 1.0)
    score = (
        step / 2 * kalman.build_filter(trials, channel.build_spectrum(), np.zeros((3, len(trials))))[-1, -1]
    )
    # The capacity of a binary channel with normal noise, to within 7%.
    information = -math.log(2) * math.expm1(-(score**2) / noise.placebo_factor / math.log(4))
    return (sender, information, level) if information > 0 else None


def _build_covariance(channel: ChannelState, times: FloatArray, lag_seconds: float) -> FloatArray:
    """Return that of the noise, a ramp and a decay from the time 0. It depends on no reading."""
    trials = times / channel.trial_seconds
    rows = kalman.build_filter(trials, channel.build_spectrum(), np.zeros((3, len(times))))
    columns = [*np.linalg.inv(kalman.whiten_series(rows, np.eye(len(times)))).T, DRIFT_PER_TRIAL * trials]
    if lag_seconds:
        decay = TRANSIENT_DEVIATION * np.exp(-np.minimum(times / lag_seconds, 40.0))
        columns += [decay, min(channel.model.own_lag.error, 0.3) * times / lag_seconds * decay / 10]
    return np.asarray(np.transpose(columns) @ columns)


def _compute_log_density(residual: float, variance: float) -> float:
    ratio = residual**2 / variance / DEGREES_OF_FREEDOM
    return -(math.log(variance) + (DEGREES_OF_FREEDOM + 1) * math.log1p(ratio)) / 2


def compute_log_ratios(
    channel: ChannelState,
    test: int,
    times: FloatArray,
    values: FloatArray,
    boundaries: FloatArray,
    schedule: NDArray[np.bool_],
) -> FloatArray:
    """Return, by cell, the log-likelihood ratio of a push to none, from the cell's first reading.

    Times count from the last disturbance before the train. A cell's result depends only on the earlier cells
    of `schedule`, and on the readings up to that one.
    """
    sender, error = channel.tests[["sender", "error"]][test].item()
    scale, lag = channel.model.noise.scale, channel.build_signal_model().get_lag(sender)
    effect = estimate_effect(channel, test) / scale
    effect_variance = max(error / scale, MIN_EFFECT_ERROR * abs(effect)) ** 2
    cells = boundaries.searchsorted(times) - 1
    values = (values - compute_median(values[: max(np.count_nonzero(cells < 0), 1)])) / scale
    by_cell = -np.diff(lag.compute_step_responses(times, boundaries), axis=0)
    relayed = RELAY_DEVIATION * effect * (schedule[:-1] @ by_cell[1:])
    covariance = _build_covariance(channel, times, channel.own_lag.time_constant) + np.outer(relayed, relayed)
    # What the earlier readings do not predict of each later reading, and of its response.
    innovations, log_ratios = np.column_stack([values, schedule @ by_cell]), np.zeros(len(schedule))
    for index, cell in enumerate(cells.tolist()):
        (value, response), variance = innovations[index].tolist(), max(covariance[index, index], 1e-6)
        if cell >= 0 and (not index or cell > cells[index - 1]):
            neutral = response - schedule[cell] * by_cell[cell, index]
            densities = [
                _compute_log_density(value - effect * x, variance + effect_variance * x**2)
                for x in (neutral, neutral + by_cell[cell, index])
            ]
            log_ratios[cell] = densities[1] - densities[0]
        residual, total = value - effect * response, variance + effect_variance * response**2
        variance += total * max(abs(residual) / math.sqrt(total) / MAX_INNOVATION_SCORE - 1, 0.0)
        gain = effect_variance * response / (variance + effect_variance * response**2)
        effect, effect_variance = effect + gain * residual, effect_variance * (1 - gain * response)
        gains = covariance[index] / variance
        innovations -= np.outer(gains, innovations[index])
        covariance -= np.outer(gains, covariance[index])
    return log_ratios


def carry_level(level: float, schedule: NDArray[np.bool_], log_ratios: FloatArray) -> float:
    """Return the level after the last cell, or 1 once it is reached.

    Each cell's two outcomes get levels in the ratio of their likelihoods, whose mean is the level before it.
    What would exceed 1 goes to the other outcome.
    """
    push_count = int(schedule.sum())
    for cell, (is_pushed, log_ratio) in enumerate(zip(schedule.tolist(), log_ratios.tolist(), strict=True)):
        probability = push_count / (len(schedule) - cell)
        probability, log_ratio = (probability, log_ratio) if is_pushed else (1 - probability, -log_ratio)
        share = probability / (probability + (1 - probability) * math.exp(min(-log_ratio, 50.0)))
        level = max(level * share, level - (1 - probability)) / probability
        if level >= 1:
            return 1.0
        push_count -= is_pushed
    return level


def has_late_response(schedule: NDArray[np.bool_], steps: cfar.Steps, placebo_factor: float) -> bool:
    """Return whether the readings also follow the previous cell, as they do through a relay.

    That cannot cause a detection, but it would bias the effect's size.
    """
    changes = steps.compute_changes(np.array([schedule, [False, *schedule[:-1]]]))
    covariance = np.linalg.pinv(changes @ steps.information @ changes.T)
    late_effect = covariance[1] @ changes @ steps.scores
    return bool(late_effect**2 > MAX_RELAY_SCORE**2 * placebo_factor * covariance[1, 1])


def evaluate_edges(
    schedule: NDArray[np.bool_],
    steps: cfar.Steps,
    log_ratios: FloatArray,
    sign: float,
    level: float,
    train_count: int,
    is_relayed: bool,
) -> cfar.EdgeResult:
    """Like `cfar.evaluate_edges`. `steps` may depend on the draw, because it can only prevent a detection.

    A train that `is_relayed` passes its level on to one whose bystanders hold.
    """
    rise, fall, error = (float(x[0]) for x in cfar.compute_edges(schedule[None], steps))
    threshold, carried = math.sqrt(0.5 / train_count) * error, carry_level(level, schedule, log_ratios)
    is_detection = carried == 1 and not is_relayed and min(sign * rise, -sign * fall) > threshold
    next_level = 0.0 if is_detection else min(carried, cfar.MAX_CARRIED_LEVEL)
    return cfar.EdgeResult(rise, fall, threshold, level, is_detection, next_level)


class AlignedTrains:
    """The aligned trains of one hold. Create it before the hold's readings change the channels' models."""

    def __init__(
        self,
        ledger: Ledger,
        observation: Observation,
        context: HoldContext,
        pushes: Sequence[Push],
        suspects: Mapping[int, Suspect],
    ) -> None:
        self._ledger, self._observation, self._pushes = ledger, observation, pushes
        index = context.round_index
        # These are by experiment id. The bystanders are those on the suspect's channel.
        self.bystanders: dict[str, set[str]] = {}
        self._log_ratios: dict[str, FloatArray] = {}  # Unless the train's timing is not proven.
        self.untested: list[Experiment] = []  # Each may have begun, so it must use its level or spend it.
        completed = {x.experiment.id: x for x in pushes if isinstance(x, CompletedPush)}
        # A lease that was voided before its first push cannot depend on the draw.
        unstarted_ids = {x.experiment_id for x in context.leases if compute_push_end(x) == -math.inf}
        for experiment in map(index.experiments.__getitem__, index.holds[observation.loop].confirmations):
            suspect = suspects.get(ledger.sender_indexes.get(experiment.sender, -1))
            has_begun = experiment.lease_start < observation.end and experiment.id not in unstarted_ids
            if not (suspect and experiment.train and experiment.aligned_loops and has_begun):
                continue
            members = list_members(index.topology, ledger, ledger.channels[suspect.channel])
            if not (bystanders := members.intersection(experiment.aligned_loops)):
                continue
            misaligned = bystanders.intersection(context.misaligned_loops.get(experiment.id, bystanders))
            # A loop that has left the fleet is named as a possible relay instead.
            self.bystanders[experiment.id] = bystanders - misaligned
            self.untested.append(experiment)
            push = completed.get(experiment.id)
            if push and misaligned.isdisjoint(ledger.list_senders()):
                self._measure_cells(push, experiment.train, suspect)

    def list_unproven_trains(self) -> list[Experiment]:
        """Return those that did not complete, or whose records do not show every bystander aligned."""
        return [x for x in self.untested if x.id not in self._log_ratios]

    def has_untested_predecessor(self, experiment: Experiment) -> bool:
        """Return whether an earlier train of the same sender will spend the level of `experiment`."""
        return any(x.sender == experiment.sender and x.start < experiment.start for x in self.untested)

    def take_log_ratios(self, experiment_id: str) -> FloatArray | None:
        """Return None unless the train is aligned. The caller must test it."""
        self.untested = [x for x in self.untested if x.id != experiment_id]
        return self._log_ratios.get(experiment_id)

    def _measure_cells(self, push: CompletedPush, train: TrainDesign, suspect: Suspect) -> None:
        channel, observation = self._ledger.channels[suspect.channel], self._observation
        is_early = push.possible_edges[0, 0] < train.start + LATEST_WRITE_OFFSET * train.cell_seconds
        if is_early or not (channel.model.noise.scale and channel.model.id in observation.readings):
            return
        resources = self._ledger.loop.get_channel_resources(channel.configuration)
        others = (x for x in self._pushes if x is not push and not x.resources.isdisjoint(resources))
        windows = (x.get_window() for x in others)
        origin = max([observation.start, *(end for start, end in windows if start < train.start)])
        origin += channel.own_lag.delay
        times, values = np.array([observation.times, observation.readings[channel.model.id]], float)
        phases = (times - train.start) / train.cell_seconds % 1
        latest_phases = phases + np.divide(observation.time_errors, train.cell_seconds)
        is_used = (phases > -LATEST_WRITE_OFFSET) & (latest_phases <= 1 + EARLIEST_WRITE_OFFSET)
        start = max(origin, train.start - MAX_LEAD_COUNT * train.cell_seconds)
        is_used &= (np.abs(values) < MAX_READING) & (times > start) & (times < train.end)
        is_used &= np.diff(np.maximum.accumulate(times), prepend=-np.inf) > 0
        if is_used.any():
            boundaries = train.start + train.cell_seconds * np.arange(train.cell_count + 1)
            schedule = recover_schedule(train, push.experiment.pulses)
            self._log_ratios[push.experiment.id] = compute_log_ratios(
                channel, suspect.test, times[is_used] - origin, values[is_used], boundaries - origin, schedule
            )
