"""P2, P5 and P6: the experiments that verdicts cite, and the verdicts against ground truth."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from scipy.special import bdtrc

from verification.agent_log import Lease
from verification.history import History
from verification.plant_log import Push, is_covered
from verification.records import Experiment, Verdict

# A count of false detections breaks P6 if its probability at the configured rate is below this.
SIGNIFICANCE = 0.005
# Trials of the receiver that a sender's report must cover on both sides of its pulses.
REPORTED_PHASE_TRIALS = 0.55


def check_cited_tokens(history: History) -> Iterator[str]:
    """Every cited token is the sender's, and was valid from its grant until a release that completed it."""
    quarantined_tokens = {
        row["token"] for request in history.list_responses("GET /v1/quarantines") for row in request.result
    }
    for sender, token in {
        (verdict.sender, token) for verdict in history.verdicts for token in verdict.tokens
    }:
        lease = history.agents.leases_by_token.get((sender, token))
        if token in quarantined_tokens:
            yield f"token {token} of {sender} is cited, but was quarantined"
        elif defect := _find_lease_defect(history, lease):
            yield f"token {token} of {sender} is cited, but {defect}"


def _find_lease_defect(history: History, lease: Lease | None) -> str | None:
    if lease is None:
        return "was not granted to it"
    if lease.release is None:
        return "was not released"
    if lease.release.void_reason:
        return f"was voided as {lease.release.void_reason}"
    if lease.revoked_at < lease.released_at:
        return "was revoked"
    # A renewal whose reply was lost may have extended the lease too.
    times = sorted(time for time in lease.grant_times + lease.renew_times if time < lease.released_at)
    for renewed_at, next_time in itertools.pairwise([*times, lease.released_at]):
        if next_time - renewed_at > history.scenario.settings.lease_seconds:
            return f"expired: no renewal from {renewed_at} to {next_time}"
    return None


def check_phases(history: History) -> Iterator[str]:
    """In each cited experiment, both loops held throughout, and the plant applied every reported pulse."""
    plant = history.plant
    for (sender, receiver), token in {(x.pair, token) for x in history.verdicts for token in x.tokens}:
        name = f"{sender} -> {receiver} cites token {token}"
        pushes = plant.pushes_by_lease.get((sender, token), [])
        pulses = _list_reported_pulses(history, sender, token)
        if not pushes or len(pushes) != len(pulses):
            yield f"{name} with {len(pulses)} reported and {len(pushes)} applied pulses"
            continue
        margin = history.scenario.get_trial_seconds(receiver) / 2
        start, end = pushes[0].start - margin, pushes[-1].end + margin
        if not is_covered(plant.neutral_intervals[receiver], start, end):
            yield f"{name}, but the receiver was not neutral from {start} to {end}"
        if not is_covered(plant.holds[sender], start, end):
            yield f"{name}, but the sender lacks a neutral phase between {start} and {end}"
        for push, (earliest_rise, latest_rise, earliest_fall, latest_fall) in zip(
            pushes, pulses, strict=True
        ):
            shortest, longest = earliest_fall - latest_rise, latest_fall - earliest_rise
            if not shortest - history.clock_error <= push.end - push.start <= longest + history.clock_error:
                yield f"{name}, but {push} was reported to last {shortest} to {longest} s"


def check_sender_reports(history: History) -> Iterator[str]:
    """The sender of each cited experiment reported a hold that covers both neutral phases."""
    agents = history.agents
    for (sender, receiver), token in {(x.pair, token) for x in history.verdicts for token in x.tokens}:
        if not (pulses := _list_reported_pulses(history, sender, token)):
            continue  # `check_phases` reports it.
        margin = REPORTED_PHASE_TRIALS * history.scenario.get_trial_seconds(receiver)
        start, end = pulses[0][0] - margin, pulses[-1][-1] + margin
        reports = [(x.service_start, x.service_end) for x in agents.submissions[sender].values()]
        experiment_id = agents.leases_by_token[sender, token].experiment_id
        if progress := agents.progress_reports.get((sender, experiment_id)):
            reports.append(progress)
        if not any(report[0] <= start and end <= report[1] for report in reports):
            yield f"{sender} -> {receiver} cites token {token}, but no reported hold covers {start} to {end}"


def check_confirmations(history: History) -> Iterator[str]:
    """A coupling cites only balanced trains that its receiver was assigned to test."""
    agents = history.agents
    for verdict in history.verdicts:
        for token in verdict.tokens if verdict.coupled else ():
            if not (lease := agents.leases_by_token.get((verdict.sender, token))):
                continue  # `check_cited_tokens` reports it.
            if (verdict.receiver, lease.experiment_id) not in agents.confirmations:
                yield f"token {token} was not assigned as a confirmation in {verdict}"
            elif not _is_balanced_train(agents.experiments.get(lease.experiment_id)):
                yield f"token {token} is not a train with half of its cells pushed in {verdict}"


def _is_balanced_train(experiment: Experiment | None) -> bool:
    if experiment is None or experiment.train is None:
        return False
    train, seconds = experiment.train, defaultdict[int, float](float)
    for start, end, probe_index in experiment.pulses:
        seconds[probe_index] += end - start
    pulse_seconds = train.cell_seconds - train.gap_seconds
    expected = dict.fromkeys({train.probe_index, train.opposite_probe_index} - {None}, train.cell_count)
    return {probe_index: round(2 * x / pulse_seconds) for probe_index, x in seconds.items()} == expected


def _list_reported_pulses(
    history: History, sender: str, token: int
) -> list[tuple[float, float, float, float]]:
    lease = history.agents.leases_by_token.get((sender, token))
    return lease.release.pulses if lease and lease.release else []


def check_channels(history: History) -> Iterator[str]:
    """An experiment supports a channel only if no other push reached it and each phase has a reading.

    A coupled verdict needs that of all its experiments, on its channel. An uncoupled verdict needs it of at
    least one experiment on every channel that the sender reaches.
    """
    pushes_by_resource = defaultdict(list)
    for push in history.plant.pushes:
        for resource in history.scenario.loops[push.loop].resources:
            pushes_by_resource[resource].append(push)

    def is_usable(verdict: Verdict, token: int, channel: str, resources: list[str]) -> bool:
        pushes = history.plant.pushes_by_lease.get((verdict.sender, token))
        if not pushes or any(_has_other_push(pushes_by_resource[x], pushes) for x in resources):
            return False
        pulses = _list_reported_pulses(history, verdict.sender, token)
        edges = [time for pulse in pulses for time in (sum(pulse[:2]) / 2, sum(pulse[2:]) / 2)]
        return any(
            _has_reading_in_each_phase(submission.reading_times.get(channel, ()), edges)
            for submission in history.agents.submissions[verdict.receiver].values()
        )

    for verdict in history.verdicts:
        sender_resources = set(history.scenario.loops[verdict.sender].resources)
        for channel, resources in history.scenario.loops[verdict.receiver].channel_resources.items():
            results = (is_usable(verdict, token, channel, resources) for token in verdict.tokens)
            if verdict.coupled:
                is_supported = channel != verdict.channel or all(results)
            else:
                is_supported = sender_resources.isdisjoint(resources) or any(results)
            if not is_supported:
                yield f"channel {channel} is contaminated or lacks a phase in {verdict}"


def _has_other_push(resource_pushes: Sequence[Push], own_pushes: Sequence[Push]) -> bool:
    start, end = own_pushes[0].start, own_pushes[-1].end
    first_index = max(0, bisect.bisect(resource_pushes, (start,)) - 1)
    candidates = resource_pushes[first_index : bisect.bisect(resource_pushes, (end,))]
    return any(push.loop != own_pushes[0].loop and push.end > start for push in candidates)


def _has_reading_in_each_phase(times: Sequence[float], edges: Sequence[float]) -> bool:
    indexes = (bisect.bisect(times, edge) for edge in (-math.inf, *edges, math.inf))
    return all(earlier < later for earlier, later in itertools.pairwise(indexes))


def check_verdict_fields(history: History) -> Iterator[str]:
    """`token` is the largest cited one, and a coupling has two opposite edges above its threshold."""
    for verdict in history.verdicts:
        if verdict.token != max(verdict.tokens, default=None):
            yield f"token is not the largest of tokens in {verdict}"
        if verdict.channel not in history.scenario.loops[verdict.receiver].channel_resources:
            yield f"the receiver has no such channel in {verdict}"
        smaller_edge = min(abs(verdict.rise), abs(verdict.fall))
        if verdict.coupled and (verdict.rise * verdict.fall >= 0 or smaller_edge <= verdict.threshold):
            yield f"rise and fall are not opposite edges above the threshold in {verdict}"


def check_false_alarms(history: History) -> Iterator[str]:
    """Each pair is one trial for each sweep or retest that gave it a verdict, and at least one."""
    scenario, rate = history.scenario, history.scenario.settings.false_alarm_rate
    verdicts = [verdict for verdict in history.verdicts if verdict.pair not in scenario.coupled_pairs]
    false_count = len({(x.pair, x.sweep_id) for x in verdicts if x.coupled})
    repetition_count = len({(x.pair, x.sweep_id) for x in verdicts}) - len({x.pair for x in verdicts})
    pair_count = len(scenario.candidate_pairs - scenario.coupled_pairs) + repetition_count
    if bdtrc(false_count - 1, pair_count, rate) < SIGNIFICANCE:
        yield f"{false_count} of {pair_count} uncoupled pairs were reported as coupled; the rate is {rate}"
