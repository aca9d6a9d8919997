"""Turns the next step of an investigation into a round, within each loop's limits."""

import itertools
import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.experiment.trains import MAX_CELL_COUNT, count_min_cells, draw_pulses
from vantra.investigation.cases import Case
from vantra.investigation.randomized_tests import HoldDesign
from vantra.investigation.ranking import Suspect
from vantra.investigation.report import compute_values
from vantra.investigation.search import Attempt, Search, Tests
from vantra.leasing.rules import iterate_free_indexes
from vantra.planning.investigations.codes import list_nested_codes, list_staggered_codes
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.planning.sweeps.ledger import compute_takeover_seconds
from vantra.protocol.rounds import (
    EXPLICIT_PROBE_INDEX,
    Experiment,
    Hold,
    HoldPosition,
    HoldRole,
    RoundPlan,
    TrainDesign,
)

# Durations are in trials of the receiver.
SETTLING_TRIALS = 5
SETTLING_TIME_CONSTANTS = 3
CLOSING_TRIALS = 4
SHORT_SEARCH_TRIALS = 52  # With 15 s trials, its ranking takes under 15 minutes.
MAX_ROUND_TRIALS = 116
MAX_ROUND_TIME_CONSTANTS = 32  # For a slow channel, if that is longer.
MIN_ROUND_TRIALS = 20
MIN_HOLD_TRIALS = 4
MIN_TRAIN_CELL_TRIALS = 2
SPARE_CELL_COUNT = 4  # Beyond the fewest cells that can reach the level.
# A lag makes a rise hard to tell from the fall before it, so other schedules come closer to the drawn one.
LAGGED_SPARE_CELL_COUNT = 18
TARGET_DEFLECTION = 12.0  # Of a train, in standard errors, as far as the caps allow.
# Of the holds that a test can draw, about one in this many is distinguishable from its neighbors.
HOLD_RESOLUTION = 10
MAX_SLACK_FRACTION = 0.1  # Of a hold cap.
CLOCK_SLACK_FRACTION = 0.002  # An agent keeps this part of its cap for the rate error of its clock.


class InvestigationRound(NamedTuple):
    plan: RoundPlan
    attempts: Sequence[Attempt] = ()
    hold_design: HoldDesign | None = None
    unheld_loops: Sequence[str] = ()
    is_long_search: bool = False

    def assign_round_id(self, round_id: int) -> RoundPlan:
        experiments = tuple(
            replace(x, id=f"{round_id}-{index}") for index, x in enumerate(self.plan.experiments)
        )
        receiver = replace(self.plan.holds[0], confirmations=tuple(x.id for x in experiments))
        return replace(
            self.plan, id=round_id, holds=(receiver, *self.plan.holds[1:]), experiments=experiments
        )


class InvestigationPlanner:
    """Plans one round, which starts once its loops have rested. It uses no demand or round id."""

    def __init__(self, case: Case, request: RoundRequest, refusing_loops: Collection[str]) -> None:
        self._case, self._request = case, request
        self._refusing_loops = refusing_loops
        self._rng = np.random.default_rng(request.seed)
        self._loops = {case.receiver.id: case.receiver, **case.senders}
        self._trial_seconds = case.receiver.get_trial_seconds(case.settings)
        self._lags = {x.id: x.lag_seconds for x in case.channels}
        self._max_neighbor_count = len(case.senders) if request.held_limit is None else request.held_limit - 1
        self._caps = {x: self._compute_cap_seconds(x) for x in self._loops}

    def list_holdable_loops(self) -> list[str]:
        return [x for x in self._case.senders if self._caps[x] >= MIN_HOLD_TRIALS * self._trial_seconds]

    def plan_round(self, step: Search | Tests) -> InvestigationRound | None:
        """Return None if the limits allow no round for `step`."""
        if self._caps[self._case.receiver.id] < MIN_ROUND_TRIALS * self._trial_seconds:
            return None
        if isinstance(step, Search):
            return self._plan_search(step)
        hold_rounds = filter(None, map(self._plan_hold_test, step.holds))
        return self._plan_trains(step.trains) or next(hold_rounds, None)

    def _get_constraint(self, loop_id: str) -> LoopConstraint:
        return self._request.constraints.get(loop_id, LoopConstraint())

    def _compute_margin_seconds(self, loop_id: str) -> float:
        """Return what the agent needs around a hold, to take over from the tuner and to hand back."""
        return 2 * compute_takeover_seconds(self._loops[loop_id], self._case.settings)

    def _compute_cap_seconds(self, loop_id: str) -> float:
        request, settings, constraint = self._request, self._case.settings, self._get_constraint(loop_id)
        margin, cap = (
            self._compute_margin_seconds(loop_id),
            self._loops[loop_id].get_max_hold_seconds(settings),
        )
        # A round waits for ordinary rests, but not for a loop that is delayed for longer.
        if (
            not constraint.is_available
            or constraint.available_at > request.earliest_start + settings.min_rest_seconds + margin
        ):
            return -math.inf
        cap -= min(request.hold_slack_seconds, MAX_SLACK_FRACTION * cap) + CLOCK_SLACK_FRACTION * cap
        return min(cap, constraint.remaining_hold_seconds) - margin

    def _find_ready_time(self, loop_id: str) -> float:
        rest_end = max(self._get_constraint(loop_id).available_at, self._request.earliest_start)
        return rest_end + self._compute_margin_seconds(loop_id)

    def _find_start(self, loop_ids: Collection[str], lag_seconds: float) -> tuple[float, float]:
        """Return when the receiver and `loop_ids` can hold, and for how long the receiver can from then."""
        request, receiver = self._request, self._case.receiver.id
        start = max(map(self._find_ready_time, (receiver, *loop_ids)))
        end = request.latest_end - max(map(self._compute_margin_seconds, (receiver, *loop_ids)))
        max_seconds = max(MAX_ROUND_TRIALS * self._trial_seconds, MAX_ROUND_TIME_CONSTANTS * lag_seconds)
        return math.ceil(start), min(self._caps[receiver], end - math.ceil(start), max_seconds)

    def _compute_settling_seconds(self, lag_seconds: float) -> float:
        lag_trials = math.ceil(SETTLING_TIME_CONSTANTS * lag_seconds / self._trial_seconds)
        return (SETTLING_TRIALS + lag_trials) * self._trial_seconds

    def _plan_search(self, search: Search) -> InvestigationRound | None:
        holdable_ids, trial_seconds = set(self.list_holdable_loops()), self._trial_seconds
        sender_ids = [x for x in search.sender_ids if x in holdable_ids][: max(self._max_neighbor_count, 0)]
        # A short search waits neither for a slow channel, nor for a few loops with long ramps or dwell times.
        lag_seconds = (max if search.is_long else min)(self._lags.values())
        by_margin = sorted(sender_ids, key=self._compute_margin_seconds)
        max_margin = 2 * self._compute_margin_seconds(by_margin[len(by_margin) // 2]) if by_margin else 0.0
        awaited_ids = [
            x for x in sender_ids if search.is_long or self._compute_margin_seconds(x) <= max_margin
        ]
        start, max_seconds = self._find_start(awaited_ids, lag_seconds)
        if max_seconds < MIN_ROUND_TRIALS * trial_seconds or self._max_neighbor_count < 0:
            return None
        settling_seconds = min(self._compute_settling_seconds(lag_seconds), max_seconds / 4)
        if search.is_long:
            seconds, codes = max_seconds, list_nested_codes(len(sender_ids))
        else:
            seconds = min(SHORT_SEARCH_TRIALS * max(trial_seconds, lag_seconds / 2), max_seconds)
            codes = list_staggered_codes(len(sender_ids))
        span = seconds - settling_seconds - min(CLOSING_TRIALS * trial_seconds, seconds / 8)
        intervals = start + settling_seconds + span * self._rng.permutation(codes)
        holds = []
        for sender, (first, last) in zip(sender_ids, itertools.cycle(intervals.tolist())):
            excess_seconds = max(last - first - self._caps[sender], 0.0)
            hold = Hold(sender, first + excess_seconds / 2, last - excess_seconds / 2)
            latest_end = self._request.latest_end - self._compute_margin_seconds(sender)
            holds += [hold] * (self._find_ready_time(sender) <= hold.start and hold.end <= latest_end)
        return InvestigationRound(
            self._build_plan(start, start + seconds, holds, ()), is_long_search=search.is_long
        )

    def _plan_hold_test(self, attempt: Attempt) -> InvestigationRound | None:
        sender, trial_seconds = attempt.suspect.sender, self._trial_seconds
        own_lag_seconds = self._lags[attempt.suspect.channel]
        lag_seconds = max(attempt.suspect.lag.total_seconds, own_lag_seconds)
        start, max_seconds = self._find_start([sender], lag_seconds)
        settling_seconds = min(self._compute_settling_seconds(own_lag_seconds), max_seconds / 4)
        closing_seconds = min(CLOSING_TRIALS * trial_seconds + lag_seconds, max_seconds / 4)
        slot_seconds = trial_seconds * math.ceil(own_lag_seconds / trial_seconds / 4 or 1)
        slot_count = min(
            math.ceil(math.sqrt(2 * HOLD_RESOLUTION / attempt.level) * (1 + lag_seconds / slot_seconds / 2))
            + MIN_ROUND_TRIALS,
            int((max_seconds - settling_seconds - closing_seconds) / slot_seconds),
        )
        max_length = int(min(max(self._caps[sender], 0.0) / slot_seconds, slot_count))
        if max_length < MIN_HOLD_TRIALS or slot_count < 2 * MIN_HOLD_TRIALS or self._max_neighbor_count < 1:
            return None
        design = HoldDesign(start + settling_seconds, slot_seconds, slot_count, MIN_HOLD_TRIALS, max_length)
        end = design.start + slot_count * slot_seconds + closing_seconds
        return InvestigationRound(
            self._build_plan(start, end, [Hold(sender, *design.draw_hold(self._rng))], ()), [attempt], design
        )

    def _plan_trains(self, attempts: Sequence[Attempt]) -> InvestigationRound | None:
        """Every available neighbor but the suspect's partners must hold, or it could relay the push."""
        if not attempts:
            return None
        case, partners = self._case, attempts[0].suspect.partners
        reaching_ids = {y for x in attempts for y in case.sender_ids_by_channel[x.suspect.channel]}
        unavailable = {x for x in reaching_ids if self._caps[x] == -math.inf or x in self._refusing_loops}
        held_ids = sorted(reaching_ids - unavailable - set(partners))
        start, max_seconds = self._find_start(held_ids, self._lags[attempts[0].suspect.channel])
        max_seconds = min([max_seconds, *(self._caps[x] for x in held_ids)])
        experiments: list[Experiment] = []
        end = start
        for attempt in attempts if len(held_ids) <= self._max_neighbor_count else ():
            suspect = attempt.suspect
            if suspect.partners != partners or suspect.sender not in held_ids:
                break
            sender = case.senders[suspect.sender]
            lag_seconds = max(suspect.lag.total_seconds, self._lags[suspect.channel])
            transition_seconds = sender.compute_ramp_seconds() + sender.min_dwell_seconds
            unit_seconds = max(
                self._trial_seconds, case.settings.trial_seconds, sender.get_trial_seconds(case.settings)
            )
            train_start = (
                end + min(self._compute_settling_seconds(lag_seconds), max_seconds / 4) + transition_seconds
            )
            train_start = start + self._trial_seconds * math.ceil((train_start - start) / self._trial_seconds)
            closing_seconds = CLOSING_TRIALS * unit_seconds + transition_seconds + suspect.lag.delay
            design = self._size_train(
                attempt, train_start, start + max_seconds - closing_seconds, unit_seconds, transition_seconds
            )
            if not (design and (experiment := self._build_experiment(suspect, design))):
                break
            experiments.append(experiment)
            end = design.end + closing_seconds
        if not experiments:
            return None
        plan = self._build_plan(start, end, [Hold(x, start, end) for x in held_ids], experiments)
        return InvestigationRound(
            plan, attempts[: len(experiments)], None, sorted(reaching_ids - set(held_ids))
        )

    def _size_train(
        self,
        attempt: Attempt,
        start: float,
        latest_end: float,
        unit_seconds: float,
        transition_seconds: float,
    ) -> TrainDesign | None:
        suspect, min_count = attempt.suspect, count_min_cells(min(attempt.level, attempt.initial_level))
        min_units = math.ceil(transition_seconds / unit_seconds) + 1
        max_units = int((latest_end - start) / unit_seconds)
        # A joint effect shows in only some of the partner's trials, so its train takes the whole hold.
        reading_count = (
            math.inf if suspect.partners else 4 * (TARGET_DEFLECTION * suspect.noise / suspect.effect) ** 2
        )
        units = max(MIN_TRAIN_CELL_TRIALS, min_units, round(suspect.lag.time_constant / unit_seconds))
        units = min(units, max_units // (min_count + SPARE_CELL_COUNT) or max_units // min_count)
        if units < min_units:
            return None
        pulse_limit = self._get_constraint(suspect.sender).remaining_pulses
        spare_count = (
            SPARE_CELL_COUNT if suspect.lag.time_constant < unit_seconds else LAGGED_SPARE_CELL_COUNT
        )
        count = max(min_count + spare_count, reading_count * self._trial_seconds / unit_seconds / units)
        count = min(
            count, max_units // units, MAX_CELL_COUNT, math.inf if pulse_limit is None else 2 * pulse_limit
        )
        return (
            TrainDesign(start, units * unit_seconds, int(count) // 2 * 2, EXPLICIT_PROBE_INDEX)
            if count >= min_count
            else None
        )

    def _build_experiment(self, suspect: Suspect, design: TrainDesign) -> Experiment | None:
        """Push to where the sender's tuner did the harm, within its probes' sides and its amplitude."""
        request, settings, loop = self._request, self._case.settings, self._case.senders[suspect.sender]
        constraint = self._get_constraint(loop.id)
        sides = {(name, level) for probe in loop.list_probes() for name, level in probe.items()}
        positions = {
            name: math.copysign(min(abs(position), constraint.amplitude), position)
            for name, position in suspect.positions.items()
            if position and (name, "high" if position > 0 else "low") in sides
        }
        concurrency_index = next(iterate_free_indexes(settings, request.blocked_resources), None)
        if not (positions and constraint.can_send) or (
            settings.max_concurrent_pushes and concurrency_index is None
        ):
            return None
        pulses = draw_pulses(design, self._rng)
        ranges = {name: sorted((x.low, x.high)) for name, x in loop.parameters.items()}
        values = {
            x: min(max(y, ranges[x][0]), ranges[x][1]) for x, y in compute_values(loop, positions).items()
        }
        amplitude = max(map(abs, positions.values()))
        return Experiment("", loop.id, pulses, amplitude, design, concurrency_index, (values,) * len(pulses))

    def _build_plan(
        self, start: float, end: float, neighbor_holds: Sequence[Hold], experiments: Sequence[Experiment]
    ) -> RoundPlan:
        receiver = Hold(
            self._case.receiver.id,
            start,
            end,
            required_loops=tuple(sorted(x.loop for x in neighbor_holds)),
            covariate_loops=tuple(sorted(x for x, loop in self._loops.items() if loop.parameters)),
            position=HoldPosition.CURRENT,
        )
        holds = (receiver, *(replace(x, position=HoldPosition.NEUTRAL) for x in neighbor_holds))
        seconds = {"investigation": {HoldRole.UNKNOWN.value: sum(x.end - x.start for x in holds)}}
        return RoundPlan(
            self._request.round_id, self._request.sweep_id, start, end, holds, tuple(experiments), seconds
        )
