"""Push deadlines, guardrails and the limits on pushes, at the plant."""

import heapq
import itertools
from collections import defaultdict
from collections.abc import Iterator

from verification.history import History
from verification.plant_log import Push

SECONDS_PER_DAY = 86400
DEADLINE_TRIALS = 2  # By which a pulse may outlast its planned duration.


def check_fenced_deadlines(history: History) -> Iterator[str]:
    """A pulse on a fenced actuator ends on time, whatever happens to its tuner."""
    scenario, agents = history.scenario, history.agents
    for push in history.plant.pushes:
        loop, lease = scenario.loops[push.loop], agents.leases_by_token.get((push.loop, push.token))
        if loop.fenced_actuator and lease and (experiment := agents.experiments.get(lease.experiment_id)):
            planned_seconds = max(end - start for start, end, _ in experiment.pulses)
            slack_seconds = DEADLINE_TRIALS * (scenario.settings.trial_seconds + loop.ramp_seconds)
            if min(push.end, history.recording.export_start) - push.start > planned_seconds + slack_seconds:
                yield f"{push} was planned to last at most {planned_seconds} s"


def check_guardrails(history: History) -> Iterator[str]:
    """Outside faults, a sender starts back within one trial of a violation on a channel that it reaches."""
    scenario, pushes_by_resource = history.scenario, defaultdict(list)
    for push in history.plant.pushes:
        for resource in scenario.loops[push.loop].resources:
            pushes_by_resource[resource].append(push)
    for time, receiver, channel in history.agents.guardrail_violations:
        resources = scenario.loops[receiver].channel_resources[channel]
        for push in {
            x for resource in resources for x in pushes_by_resource[resource] if x.start < time < x.end
        }:
            deadline = time + scenario.get_trial_seconds(push.loop) + scenario.loops[push.loop].ramp_seconds
            has_fault = any(fault.start <= deadline and time <= fault.end for fault in history.injections)
            if min(push.end, history.recording.export_start) > deadline and not has_fault:
                yield f"{push} outlasted the violation of {channel} that {receiver} reported at {time}"


def check_push_limits(history: History) -> Iterator[str]:
    """Pushes keep `max_concurrent_pushes`, `max_pushes_per_day`, and `min_dwell_seconds` between them."""
    scenario = history.scenario
    end_times: list[float] = []
    pushes_by_loop: defaultdict[str, list[Push]] = defaultdict(list)
    for push in history.plant.pushes:
        pushes_by_loop[push.loop].append(push)
        while end_times and end_times[0] <= push.start:
            heapq.heappop(end_times)
        heapq.heappush(end_times, push.end)
        if (limit := scenario.settings.max_concurrent_pushes) and len(end_times) > limit:
            yield f"{push} exceeds max_concurrent_pushes={limit}"
    for loop_id, pushes in pushes_by_loop.items():
        loop = scenario.loops[loop_id]
        for first, last in zip(pushes, pushes[loop.max_pushes_per_day or len(pushes) :], strict=False):
            if last.start - first.start < SECONDS_PER_DAY:
                yield f"{last} exceeds max_pushes_per_day={loop.max_pushes_per_day}"
        for previous, push in itertools.pairwise(pushes):
            is_early = push.start - previous.end < loop.min_dwell_seconds - history.clock_error
            if is_early and not history.has_other_writer(loop_id, previous.end, push.start):
                yield f"{push} follows {previous} within min_dwell_seconds={loop.min_dwell_seconds}"
