"""A sweep of the real planner and detector in which every round goes exactly as planned.

There are no agents, leases or faults, and tuners do not react, so it is several times cheaper than
a simulation. It serves statistical tests of the detector.
"""

import itertools
import math
import random
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from vantra.detection.analysis import HoldContext, analyze_hold
from vantra.detection.receiver import apply_lag_policies, open_pairs, summarize_demand
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.topology import Topology
from vantra.planning.rounds.false_alarms import summarize_funds
from vantra.planning.rounds.planner import LoopConstraint, RoundPlanner, RoundRequest
from vantra.planning.rounds.policies import LagTotals, update_policies
from vantra.planning.sweeps.selection import select_due_demands
from vantra.protocol.records import AppliedPulse, Lease, LeaseState, Observation, TrialLog
from vantra.protocol.rounds import Experiment, Hold, Pulse, RoundPlan
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS
from vantra.protocol.verdicts import DAY_SECONDS, ReceiverDemand, ReceiverState, Verdict
from vantra.simulation.plant import Plant, compute_position
from vantra.simulation.scenario import Scenario

_Event = tuple[float, Callable[[float], None]]


class IdealSweep:
    """`scenario` must have no fenced actuator, because pushes carry no token."""

    # Whether bystanders may align their trials instead of holding. They then explore as at any other time,
    # and never wait, which is equivalent only because they do not react.
    can_align = False

    def __init__(
        self, scenario: Scenario, seed: int, topology: Topology | None = None, start_time: float = 0.0
    ) -> None:
        """`topology` is that of the scenario's fleet as a part of a larger one."""
        self.topology = topology or Topology(scenario.fleet)
        self.plant = Plant(scenario, seed, start_time=start_time)
        self.states: dict[str, ReceiverState] = {}
        self.constraints = dict.fromkeys(scenario.plant.unavailable_loops, LoopConstraint(is_available=False))
        self.silent_loops = {
            *scenario.plant.list_unavailable_loops("offline"),
            *scenario.plant.non_reporting_loops,
        }
        self._hold_ends: dict[str, float] = {}
        self._lag_totals: LagTotals = {}
        self.held_seconds = 0.0
        self._planner = RoundPlanner(self.topology)
        self._rng = random.Random(seed)
        self._tokens = itertools.count(1)
        self._sweep_id = self._round_id = 0
        self.time = self._start_time = start_time
        self.start_sweep()

    def start_sweep(self) -> None:
        self._sweep_id, self._sweep_start = self._sweep_id + 1, self.time
        topology = self.topology
        self.states = {
            x: open_pairs(topology, x, self.states.get(x), self._sweep_id, started_at=self.time)
            for x in topology.loops
        }
        self._demands = {x: summarize_demand(topology, state) for x, state in self.states.items()}

    def run_rounds(self, max_round_count: int = 500) -> dict[tuple[str, str], Verdict]:
        """Run until no round can be planned. Return the verdicts by (sender, receiver)."""
        for _ in range(max_round_count):
            if (plan := self.plan_round()) is None:
                break
            self.analyze_holds(self.execute_round(plan))
        verdicts = (verdict for state in self.states.values() for verdict in state.verdicts)
        return {(x.sender, x.receiver): x for x in verdicts if not x.is_withdrawn}

    def plan_round(self) -> RoundPlan | None:
        self._round_id += 1
        self._apply_lag_policies(is_final=False)
        return self._plan_demands() or (
            self._plan_demands() if self._apply_lag_policies(is_final=True) else None
        )

    def _apply_lag_policies(self, is_final: bool) -> bool:
        changes = update_policies(list(self._demands.values()), is_final, self._lag_totals)
        for x, policies in changes.items():
            self.states[x] = apply_lag_policies(self.topology, self.states[x], policies, is_final, self.time)
            self._demands[x] = summarize_demand(self.topology, self.states[x])
        return bool(changes)

    def _plan_demands(self) -> RoundPlan | None:
        """Plan the next round. If all requests need another time of day, `time` advances to the first."""
        while True:
            start = self.time + self.topology.settings.trial_seconds
            due = select_due_demands(self.topology, self._demands, [(start, start + 2 * DAY_SECONDS)])
            if (plan := self._plan_requests(due.demands, start)) or due.next_start == math.inf:
                return plan
            self.time = due.next_start

    def _plan_requests(self, demands: Mapping[str, ReceiverDemand], start: float) -> RoundPlan | None:
        rest_seconds = self.topology.settings.min_rest_seconds
        ends = dict.fromkeys(self.topology.loops, -rest_seconds) | self._hold_ends
        rests = {x: LoopConstraint(end + rest_seconds, can_align=self.can_align) for x, end in ends.items()}
        remaining_seconds = self._sweep_start + DEFAULT_DEADLINE_SECONDS - self.time
        request = RoundRequest(
            round_id=self._round_id,
            sweep_id=self._sweep_id,
            earliest_start=start,
            demands=demands,
            constraints=rests | self.constraints,
            remaining_fraction=remaining_seconds / DEFAULT_DEADLINE_SECONDS,
            remaining_seconds=remaining_seconds,
            false_alarm_funds=summarize_funds(self._demands.values(), self._sweep_id),
            seed=self._rng.getrandbits(63),
        )
        return self._planner.plan_round(request)

    def execute_round(self, plan: RoundPlan) -> list[tuple[Observation, HoldContext]]:
        events: list[_Event] = []
        observations = {hold.loop: self._schedule_hold(hold, events) for hold in plan.holds}
        leases = {
            x.id: self._schedule_experiment(x, observations[x.sender], events) for x in plan.experiments
        }
        covariates = {x for hold in plan.holds for x in hold.covariate_loops} - self.silent_loops
        logs = {x: self._schedule_log(x, plan.end, observations.get(x), events) for x in sorted(covariates)}
        self._hold_ends.update((hold.loop, hold.end) for hold in plan.holds)
        for time, run_event in sorted(events, key=lambda event: event[0]):
            run_event(time)
        self.time, index, results = plan.end, RoundIndex(self.topology, plan), []
        misaligned_loops = self.list_misaligned_loops(plan)
        for hold in plan.holds:
            reaching = [
                leases[x.id] for x in index.list_reaching_experiments(hold.loop) if x.start < hold.end
            ]
            required = filter(None, map(observations.get, hold.required_loops))
            holds = {x.loop: (x.start, x.end) for x in required}
            context = HoldContext(index, reaching, holds, logs, misaligned_loops=misaligned_loops)
            results.append((observations[hold.loop], context))
        return results

    def analyze_holds(self, results: Sequence[tuple[Observation, HoldContext]]) -> None:
        for observation, context in results:
            analysis = analyze_hold(self.states[observation.loop], observation, context)
            self.states[observation.loop], self._demands[observation.loop] = analysis.state, analysis.demand

    def list_applied_pulses(self, experiment: Experiment) -> Sequence[Pulse]:
        return experiment.pulses

    def list_misaligned_loops(self, plan: RoundPlan) -> Mapping[str, Sequence[str]]:
        return {x.id: () for x in plan.experiments if x.aligned_loops}

    def _schedule_hold(self, hold: Hold, events: list[_Event]) -> Observation:
        """Return the observation, whose readings are appended as `events` run."""
        loop = self.topology.loops[hold.loop]
        trial_seconds = loop.get_trial_seconds(self.topology.settings)
        start = hold.start - self._rng.uniform(0, trial_seconds)
        count = math.ceil((hold.end - hold.start) / trial_seconds - 0.5)
        times = [hold.start + (index + 0.5) * trial_seconds for index in range(count)]
        readings: dict[str, list[float]] = {channel.id: [] for channel in loop.channels}

        def read_channels(time: float) -> None:
            for channel_id, value in self.plant.read_channels(loop.id, time).items():
                readings[channel_id].append(math.nan if value is None else value)

        events.append((start, partial(self.plant.write_parameters, loop.id, loop.get_neutral_values())))
        events += ((time, read_channels) for time in times)
        events.append((hold.end, partial(self.plant.start_exploration, loop.id)))
        self.held_seconds += hold.end - start
        return Observation(loop.id, self._round_id, start, hold.end, times, [0.0] * count, readings)

    def _schedule_log(
        self, loop_id: str, end: float, hold: Observation | None, events: list[_Event]
    ) -> TrialLog:
        """Return the log of the loop's trials until `end`, whose entries are appended as `events` run."""
        loop = self.topology.loops[loop_id]
        log, step = (
            TrialLog(loop_id, end, [], {x: [] for x in loop.parameters}),
            loop.get_trial_seconds(self.topology.settings),
        )

        def list_trial_starts(origin: float, start: float, end: float) -> list[float]:
            return [
                origin + x * step
                for x in range(math.ceil((start - origin) / step), math.ceil((end - origin) / step))
            ]

        def record_trial(time: float) -> None:
            log.times.append(time)
            for name, value in self.plant.read_parameters(loop_id, time).items():
                log.positions[name].append(compute_position(loop.parameters[name], value))

        def record_trials(times: Sequence[float], _: float) -> None:
            log.times.extend(times)
            for name, values in self.plant.read_parameter_series(loop_id, times).items():
                log.positions[name].extend(compute_position(loop.parameters[name], x) for x in values)

        origin = self._hold_ends.get(loop_id, self._start_time + self.plant.get_trial_offset(loop_id))
        starts = list_trial_starts(origin, self.time, hold.start if hold else end)
        starts += [hold.start, *list_trial_starts(hold.end, hold.end, end)] if hold else []
        times = [time + 1e-6 for time in starts]
        # Nothing writes to a loop without a hold, so one read serves all of its trials. A plant that replaces
        # the simulator's may draw its trials as time passes, and cannot be read ahead.
        if times and not hold and isinstance(self.plant, Plant):
            events.append((times[0], partial(record_trials, times)))
        else:
            events += ((time, record_trial) for time in times)
        return log

    def _schedule_experiment(self, experiment: Experiment, hold: Observation, events: list[_Event]) -> Lease:
        loop = self.topology.loops[experiment.sender]
        applied = replace(experiment, pulses=tuple(self.list_applied_pulses(experiment)))
        for pulse, values in zip(applied.pulses, applied.compute_pulse_values(loop), strict=True):
            events.append((pulse.start, partial(self.plant.write_parameters, loop.id, values)))
            events.append(
                (pulse.end, partial(self.plant.write_parameters, loop.id, loop.get_neutral_values()))
            )
        return Lease(
            experiment.id,
            loop.id,
            LeaseState.COMPLETED,
            next(self._tokens),
            locks=loop.resources,
            granted_at=experiment.start,
            closed_at=experiment.end,
            pulses=tuple(AppliedPulse(p.start, p.start, p.end, p.end) for p in experiment.pulses),
            sender_hold=(hold.start, hold.end),
        )


class NullConfirmationSweep(IdealSweep):
    """Confirmation trains never reach the plant, so every coupled verdict is a false alarm.

    On a densely coupled plant, screening selects every pair. This is the worst case for P6.
    """

    def list_applied_pulses(self, experiment: Experiment) -> Sequence[Pulse]:
        return () if experiment.design else experiment.pulses
