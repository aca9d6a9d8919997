"""P7 and emergency stops, at the plant."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from verification.history import History
from verification.plant_log import Interval
from verification.records import Request
from verification.scenario import Scenario

# Trials for a loop to restore its parameters after its process resumes, or after it receives a stop.
RESTORE_TRIALS = 2


def _collect_outages(history: History) -> defaultdict[str, list[Interval]]:
    outages = defaultdict(list)
    for fault in sorted(history.injections, key=lambda x: x.start):
        for loop in fault.loops:
            outages[loop].append(Interval(fault.start, fault.end))
    return outages


def _postpone_deadline(deadline: float, outages: list[Interval], trial_seconds: float) -> float:
    for outage in outages:
        if outage.start <= deadline:
            deadline = max(deadline, outage.end + RESTORE_TRIALS * trial_seconds)
    return deadline


def _compute_restore_seconds(scenario: Scenario, loop: str) -> float:
    step_seconds = max(scenario.get_trial_seconds(loop), scenario.settings.trial_seconds)
    return RESTORE_TRIALS * (step_seconds + scenario.loops[loop].ramp_seconds)


def check_hold_caps(history: History) -> Iterator[str]:
    """A hold ends by its cap. Only a stop of the loop's own process postpones that."""
    scenario, outages = history.scenario, _collect_outages(history)
    for loop, holds in history.plant.holds.items():
        cap = scenario.loops[loop].max_hold_seconds or scenario.settings.max_hold_seconds
        for hold in holds:
            deadline = _postpone_deadline(hold.start + cap, outages[loop], scenario.get_trial_seconds(loop))
            if min(hold.end, history.recording.export_start) > deadline:
                yield f"{loop} was held for {hold}; its cap is {cap} s"


def check_rests(history: History) -> Iterator[str]:
    """A loop optimizes for `min_rest_seconds` before each hold, except the neutral write of a start-up."""
    scenario, outages = history.scenario, _collect_outages(history)
    for loop, holds in history.plant.holds.items():
        trial_seconds = scenario.get_trial_seconds(loop)
        for previous, hold in itertools.pairwise(holds):
            is_startup = hold.end - hold.start <= trial_seconds and any(
                outage.start <= hold.start <= outage.end + trial_seconds for outage in outages[loop]
            )
            is_exempt = is_startup or history.has_other_writer(loop, previous.start, hold.start)
            if hold.start - previous.end < scenario.settings.min_rest_seconds and not is_exempt:
                yield f"{loop} rested only from {previous.end} to {hold.start}"


def check_cancellations(history: History) -> Iterator[str]:
    """A loop that has received the cancellation of its round ends its hold, and requests no further lease."""
    scenario, agents, outages = history.scenario, history.agents, _collect_outages(history)
    for (loop, round_id), received_at in agents.cancellations.items():
        deadline = (
            received_at + scenario.loops[loop].min_dwell_seconds + _compute_restore_seconds(scenario, loop)
        )
        deadline = _postpone_deadline(deadline, outages[loop], scenario.get_trial_seconds(loop))
        hold = _find_hold(history, loop, deadline, history.recording.export_start)
        if hold and hold.start <= received_at:
            yield f"{loop} was held for {hold}, but its round {round_id} was cancelled at {received_at}"
    for (loop, experiment_id), lease in agents.leases.items():
        received_at = agents.cancellations.get(
            (loop, agents.experiment_rounds.get(experiment_id, 0)), math.inf
        )
        if lease.acquire_times and lease.acquire_times[0] > received_at + history.clock_error:
            yield f"{loop} requested experiment {experiment_id} after its cancellation at {received_at}"


def check_stops(history: History) -> Iterator[str]:
    """A stop ends pushes and holds, reports confirmations truthfully, and stays until it is released."""
    creations = defaultdict(list)
    for request in history.list_responses("POST /v1/stops"):
        creations[request.result["stop"]["id"]].append(request)
    for stop_id, requests in creations.items():
        releases = (x for x in history.requests if x.route == "POST /v1/stops/release")
        released_at = min(
            (x.start for x in releases if x.arguments["id"] == stop_id),
            default=history.recording.export_start,
        )
        resources = set(requests[0].result["stop"]["resources"])
        loops = {x.id for x in history.scenario.loops.values() if not resources or resources & {*x.resources}}
        for violation in (
            *_check_stop_reports(history, stop_id, requests, loops, released_at),
            *_check_stop_reaction(history, stop_id, released_at),
        ):
            yield f"stop {stop_id}: {violation}"


def _check_stop_reports(
    history: History, stop_id: str, creations: list[Request], loops: set[str], released_at: float
) -> Iterator[str]:
    reports = [(request.end, request.result) for request in creations]
    saved_at = min((time for time, report in reports if not report["is_partial"]), default=math.inf)
    for request in history.list_responses("GET /v1/stops"):
        if request.end >= released_at:
            continue
        rows = [row for row in request.result if row["stop"]["id"] == stop_id]
        reports += [(request.end, row) for row in rows]
        known_at = min([saved_at, *(x.end for x in creations if x.node == request.node)])
        if not rows and request.start > known_at:
            yield f"node {request.node} did not list it at {request.start}"

    confirmation_times: dict[str, float] = {}
    for time, report in sorted(reports, key=lambda x: x[0]):
        for loop in loops.difference(report["unconfirmed_loops"]) if report["is_fleet_known"] else ():
            confirmation_times.setdefault(loop, time)
    for loop, time in confirmation_times.items():
        if hold := _find_hold(history, loop, time + history.clock_error, released_at):
            yield f"{loop} was reported as confirmed at {time}, but was held for {hold}"

    for (loop, token), lease in history.agents.leases_by_token.items():
        is_requested_later = all(time > saved_at + history.clock_error for time in lease.acquire_times)
        if loop in loops and is_requested_later and lease.grant_times[0] < released_at:
            yield f"token {token} was granted to {loop} at {lease.grant_times[0]}"


def _check_stop_reaction(history: History, stop_id: str, released_at: float) -> Iterator[str]:
    for loop, received_at in history.agents.stop_receipts[stop_id].items():
        deadline = received_at + _compute_restore_seconds(history.scenario, loop)
        if hold := _find_hold(history, loop, deadline, released_at):
            yield f"{loop} received it at {received_at}, but was held for {hold}"


def _find_hold(history: History, loop: str, start: float, end: float) -> Interval | None:
    return next((x for x in history.plant.holds[loop] if max(x.start, start) < min(x.end, end)), None)
