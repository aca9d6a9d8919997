"""Confirms one suspect many times, beside tuners that relay its sender's pushes at once.

Screening sees a direct effect and no relay, so the pair is a suspect and the relays are cleared. Each run
continues from that state, with the real planner, detector and `Alignment`, on a plant whose relays are on.
"""

import bisect
import math
import random
from collections import Counter
from typing import NamedTuple

from vantra.agent.alignment import Alignment
from vantra.agent.context import Context
from vantra.agent.limits import LoopConfiguration, OwnerLimits
from vantra.detection.confirmation import budget
from vantra.detection.evidence import decode_evidence
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Settings
from vantra.protocol.messages import ClockReply, ReportAlignment
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.plant import Plant
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario

SENDER, RECEIVER, LOOP_COUNT = "loop-0", "loop-1", 12
SETTINGS = Settings(false_alarm_rate=0.02)  # A high level makes an excess visible in few runs.
CLOCK_ERROR_SECONDS, WRITE_SECONDS = 0.1, 0.3
MAX_ROUND_COUNT = 40
# What the bystanders do. `late` ones ignore the cells, and their records show it. `unchecked` ones are the
# control: they ignore the cells, and their records count as aligned.
MODES = ("aligned", "held", "late", "unchecked")
# A relay follows the sender, opposes it, or bets on the next cell from the pushes that the train has left.
REACTIONS = ("follow", "oppose", "predict")


class RelayCase(NamedTuple):
    """Effects are in noise units."""

    kind: SignalKind = SignalKind()
    mode: str = "aligned"
    reaction: str = "follow"
    relayed_effect: float = 6.0  # Of all relays together.
    screened_effect: float = 4.0
    is_coupled: bool = False  # Otherwise the direct effect ends with the screening.


class _Steps:
    """A piecewise constant input."""

    def __init__(self) -> None:
        self.times, self.values = [-math.inf], [0.0]

    def append_step(self, time: float, value: float) -> None:
        self.times.append(time)
        self.values.append(value)

    def get_value(self, time: float) -> float:
        return self.values[bisect.bisect(self.times, time) - 1]

    def compute_response(self, time: float, time_constant: float) -> float:
        end, response = bisect.bisect(self.times, time), self.get_value(time)
        for index in range(max(bisect.bisect(self.times, time - 10 * time_constant), 1), end):
            step = self.values[index] - self.values[index - 1]
            response -= step * math.exp((self.times[index] - time) / time_constant)
        return response


class _RelayPlant(Plant):
    def __init__(self, scenario, seed: int, case: RelayCase) -> None:
        super().__init__(scenario, seed)
        self.direct_effect, self.relayed_effect = case.screened_effect, 0.0
        self.alignments: dict[str, Alignment] = {}
        self.trains = []
        self._case, self._rng = case, random.Random(seed)
        self._inputs = {loop.id: _Steps() for loop in scenario.fleet.loops}
        self._trial_starts = dict.fromkeys(self._inputs.keys() - {SENDER, RECEIVER}, math.inf)

    def restart_trials(self, now: float) -> None:
        for loop_id in sorted(self._trial_starts):
            self._trial_starts[loop_id] = now + self._rng.uniform(0, SETTINGS.trial_seconds)

    def write_parameters(self, loop_id, values, now) -> None:
        self._run_trials(now)
        super().write_parameters(loop_id, values, now)
        self._inputs[loop_id].append_step(now, values["setpoint"])
        if loop_id in self._trial_starts:
            self._trial_starts[loop_id] = math.inf

    def start_exploration(self, loop_id, now) -> None:
        super().start_exploration(loop_id, now)
        if loop_id in self._trial_starts and self.relayed_effect:
            self._trial_starts[loop_id] = now

    def read_channels(self, loop_id, now):
        readings = super().read_channels(loop_id, now)
        if loop_id == RECEIVER and readings["load"] is not None:
            self._run_trials(now)
            model = self._case.kind.model
            responses = {
                x: y.compute_response(now, model.time_constant_seconds) for x, y in self._inputs.items()
            }
            relayed = math.fsum(responses[x] for x in self._trial_starts) / len(self._trial_starts)
            effect = self.direct_effect * responses[SENDER] + self.relayed_effect * relayed
            readings["load"] += model.sigma * effect
        return readings

    def _run_trials(self, now: float) -> None:
        for loop_id, start in sorted(self._trial_starts.items()):
            alignment = self.alignments.get(loop_id)
            is_waiting = alignment and self._case.mode == "aligned"
            while (start := alignment.find_write_time(start) if is_waiting and start < now else start) < now:
                position = self._choose_position(start + WRITE_SECONDS / 2)
                self._inputs[loop_id].append_step(start + WRITE_SECONDS, position)
                if alignment:
                    alignment.record_trial_start(start)
                    alignment.record_trial_write(start + WRITE_SECONDS)
                    alignment.record_trial_end(start + WRITE_SECONDS)
                # The length of a trial depends on the push too.
                start += SETTINGS.trial_seconds * (self._rng.uniform(0.9, 1.0) + 0.1 * abs(position))
            self._trial_starts[loop_id] = start

    def _choose_position(self, now: float) -> float:
        sender, reaction = self._inputs[SENDER], self._case.reaction
        if reaction != "predict":
            return sender.get_value(now) * (1 if reaction == "follow" else -1)
        for train in (x for x in self.trains if x.start <= now < x.end - x.cell_seconds):
            count = int((now - train.start) / train.cell_seconds) + 1
            cells = [sender.get_value(train.start + x * train.cell_seconds + 1e-6) for x in range(count)]
            probability = (train.cell_count / 2 - sum(map(abs, cells))) / (train.cell_count - count)
            return (probability > 0.5) * (1.0 if train.probe_index == 0 else -1.0)
        return 0.0


class RelaySweep(IdealSweep):
    def __init__(self, case: RelayCase, seed: int) -> None:
        scenario = build_uniform_scenario(case.kind, SETTINGS, LOOP_COUNT, 0.0, 0.0, seed)
        super().__init__(scenario, seed)
        self.plant, self.can_align, self._case = _RelayPlant(scenario, seed, case), case.mode != "held", case
        self._contexts: dict[str, Context] = {}
        self._screened = None

    def screen_pair(self) -> bool:
        """Run until the pair's first train is due, and return whether it was."""
        while True:
            demands = dict(self._demands)
            if (plan := self.plan_round()) is None:
                return False
            if self._list_trains(plan):
                self._screened = dict(self.states), demands
                self.plant.direct_effect *= self._case.is_coupled
                self.plant.relayed_effect = self._case.relayed_effect
                return True
            self.analyze_holds(self.execute_round(plan))

    def confirm_pair(self) -> Counter[str]:
        """Run the first attempt of an uncoupled pair, or a coupled pair until it is closed."""
        self.states, self._demands = map(dict, self._screened)
        self._sweep_start, counts, held_seconds = self.time, Counter(runs=1), self.held_seconds
        for _ in range(MAX_ROUND_COUNT):
            pair = self._get_pair()
            is_over = counts["trains"] and not (pair.attempt or self._case.is_coupled)
            if is_over or SENDER not in self.states[RECEIVER].open_senders or not (plan := self.plan_round()):
                break
            trains = self._list_trains(plan) if not pair.is_confirmed else []
            if trains and not counts["trains"]:
                grants = next(x.false_alarm_grants for x in plan.holds if x.loop == RECEIVER)
                counts["level"] = budget.compute_level(pair, grants.get(SENDER, 0.0))
            counts.update(trains=len(trains), aligned_trains=sum(bool(x.aligned_loops) for x in trains))
            self.analyze_holds([x for x in self.execute_round(plan) if x[0].loop == RECEIVER])
        counts["held_hours"] = (self.held_seconds - held_seconds) / 3600
        for verdict in (x for x in self.states[RECEIVER].verdicts if x.sender == SENDER and x.coupled):
            ratio = abs(verdict.effect) / self._case.kind.model.sigma / self._case.screened_effect
            counts.update(detections=1, size_ratio=ratio, size_error=abs(ratio - 1))
        return counts

    def _plan_requests(self, demands, start):
        selected = {x: y for x, y in demands.items() if x == RECEIVER or not self._screened}
        return super()._plan_requests(selected, start)

    def execute_round(self, plan):
        self.plant.alignments, self.plant.trains = {}, [x.train for x in plan.experiments if x.train]
        for loop_id, trains in RoundIndex(self.topology, plan).aligned_trains.items():
            configuration = LoopConfiguration(self.topology.loops[loop_id], SETTINGS, OwnerLimits())
            context = self._contexts[loop_id] = Context(configuration, frozenset(), 1.0)
            context.now = now = plan.start - 2 * SETTINGS.trial_seconds
            offset = self._rng.uniform(-CLOCK_ERROR_SECONDS, CLOCK_ERROR_SECONDS)
            context.clock.add_reply(ClockReply(now, now + offset, CLOCK_ERROR_SECONDS), now)
            alignment = self.plant.alignments[loop_id] = Alignment(context)
            alignment.record_trial_start(now)
            alignment.record_trial_write(now + WRITE_SECONDS)
            alignment.add_round(plan.id, tuple(trains))
        if self._screened:
            self.plant.restart_trials(plan.start - 2 * SETTINGS.trial_seconds)
        return super().execute_round(plan)

    def list_misaligned_loops(self, plan):
        records = {}
        for loop_id, alignment in self.plant.alignments.items():
            context = self._contexts[loop_id]
            context.now = context.clock_verified_at = plan.end + SETTINGS.trial_seconds
            alignment.advance(is_held=False, can_send=True)
            records[loop_id] = next(x.record for x in context.messages if isinstance(x, ReportAlignment))
        is_checked = self._case.mode != "unchecked"
        return {
            x.id: [y for y in x.aligned_loops if is_checked and not records[y].is_aligned(x.id)]
            for x in plan.experiments
        }

    def _get_pair(self):
        return next(x for x in decode_evidence(self.states[RECEIVER]).pairs if x.sender == SENDER)

    def _list_trains(self, plan):
        ids = {x for hold in plan.holds if hold.loop == RECEIVER for x in hold.confirmations}
        return [x for x in plan.experiments if x.id in ids and x.sender == SENDER]


def run_confirmations(case: RelayCase, seed: int, run_count: int) -> Counter[str]:
    """Return the sums over `run_count` runs that share one screening; nothing if that clears the pair."""
    sweep, counts = RelaySweep(case, seed), Counter()
    for _ in range(run_count if sweep.screen_pair() else 0):
        counts.update(sweep.confirm_pair())
    return counts
