"""What operators see of an investigation's state."""

from collections.abc import Mapping

from msgspec.structs import replace

from vantra.fleet.model import Loop
from vantra.fleet.positions import compute_value
from vantra.investigation.cases import Case
from vantra.investigation.ranking import MIN_SUSPECT_PROBABILITY, Ranking
from vantra.investigation.search import MAX_VOID_ROUND_COUNT, Attempt, SearchState, list_suspects
from vantra.protocol.investigations import (
    Candidate,
    CandidateStatus,
    Finding,
    Investigation,
    Outcome,
    ReceiverFindings,
)
from vantra.protocol.rounds import RoundPlan, is_automatic

MAX_CANDIDATE_COUNT = 20
MAX_NAMED_LOOP_COUNT = 5


def compute_values(loop: Loop, positions: Mapping[str, float]) -> dict[str, float]:
    return {x: compute_value(loop.parameters[x], y) for x, y in positions.items() if x in loop.parameters}


def list_candidates(case: Case, state: SearchState, ranking: Ranking) -> tuple[Candidate, ...]:
    """Confirmed senders come first, and those that have failed a test follow the suspects."""
    suspects = {x.sender: x for x in list_suspects(state, ranking)}
    confirmed = {x.suspect.sender: x.suspect for x in state.attempts if x.status == "confirmed"}
    suspects |= {
        x: replace(y, partners=tuple(z for z in y.partners if z in confirmed)) for x, y in confirmed.items()
    }
    effects = {y: x.effect for x in list_findings(case, state, 0) for y in x.senders}
    units, held_ids, candidates = {x.id: x.unit for x in case.channels}, set(state.held_loops), []
    for sender, probability in ranking.probabilities.items():
        status = CandidateStatus.OBSERVED if sender in held_ids else CandidateStatus.UNOBSERVED
        if state.list_attempts(sender, "confirmed"):
            status, probability = CandidateStatus.CONFIRMED, 1.0
        elif state.list_attempts(sender, "failed") and not state.list_attempts(sender, "open"):
            status, probability = (
                CandidateStatus.NOT_CONFIRMED,
                probability * (sender in suspects) / 2 ** len(state.list_attempts(sender, "failed")),
            )
        elif sender in suspects:
            status = CandidateStatus.SUSPECT
        is_on_map = sender in case.map_effects
        if suspect := suspects.get(sender):
            values, unit = (
                compute_values(case.senders[sender], suspect.positions),
                units.get(suspect.channel, ""),
            )
            effect = effects.get(sender, None if suspect.is_requested else suspect.effect)
            candidate = Candidate(
                sender,
                status,
                probability,
                suspect.channel,
                effect,
                unit,
                suspect.moment,
                values,
                suspect.partners,
                is_on_map,
            )
        elif is_on_map and not ranking.channels:
            channel, effect = case.map_effects[sender]
            candidate = Candidate(
                sender, status, probability, channel, effect, units[channel], is_on_map=True
            )
        else:
            candidate = Candidate(sender, status, probability, is_on_map=is_on_map)
        candidates.append(candidate)
    return tuple(sorted(candidates, key=_compute_rank_key)[:MAX_CANDIDATE_COUNT])


def _compute_rank_key(candidate: Candidate) -> tuple[int, float]:
    """Likely suspects keep their order, which is by harm. All others follow by probability."""
    if candidate.status is CandidateStatus.CONFIRMED:
        return 0, 0.0
    if candidate.status is CandidateStatus.SUSPECT and candidate.probability >= MIN_SUSPECT_PROBABILITY:
        return 1, 0.0
    return 2, -candidate.probability


def list_findings(case: Case, state: SearchState, investigation_id: int) -> tuple[Finding, ...]:
    """Two senders share a finding once each is confirmed with the other as its partner."""
    groups: dict[tuple[str, ...], list[Attempt]] = {}
    for attempt in state.attempts:
        if attempt.status == "confirmed" and attempt.suspect.sender in case.senders:
            key = (attempt.suspect.channel, *sorted((attempt.suspect.sender, *attempt.suspect.partners)))
            groups.setdefault(key, []).append(attempt)
    return tuple(_build_finding(case, x, investigation_id) for x in groups.values())


def _build_finding(case: Case, attempts: list[Attempt], investigation_id: int) -> Finding:
    last, senders = attempts[-1], tuple(sorted(x.suspect.sender for x in attempts))
    channel = case.get_channel(last.suspect.channel)
    # A train shows a joint effect only while the partner is high too.
    effect, effect_error = last.size if last.size and len(attempts) == 1 else (last.suspect.effect, None)
    resources = set(case.receiver.get_channel_resources(channel) if channel else case.receiver.resources)
    return Finding(
        investigation_id,
        senders,
        case.receiver.id,
        last.suspect.channel,
        channel.unit if channel else "",
        "push" if all(x.method == "push" for x in attempts) else "hold",
        last.suspect.moment,
        effect,
        {
            x.suspect.sender: compute_values(case.senders[x.suspect.sender], x.suspect.positions)
            for x in attempts
        },
        last.receiver_values,
        max(x.initial_level / (x.level if x.method == "hold" else 1.0) for x in attempts),
        max(x.decided_at for x in attempts),
        tuple(x.train for x in attempts if x.train),
        tuple(sorted({y for x in attempts for y in x.unheld_loops} - set(senders))),
        any(resources.isdisjoint(case.senders[x].resources) for x in senders),
        effect_error,
    )


def merge_findings(previous: ReceiverFindings, investigation: Investigation) -> ReceiverFindings:
    """An earlier finding stays until its sender is confirmed again, or its channel has no cause any more."""
    measured_ids, new = {x.channel for x in investigation.channels}, investigation.findings
    cleared_ids = measured_ids if investigation.outcome is Outcome.NO_CAUSE else set()
    kept = (
        x
        for x in previous.findings
        if x.channel not in cleared_ids
        and not any(x.channel == y.channel and set(x.senders) <= set(y.senders) for y in new)
    )
    channels = previous.unexplained_channels
    if investigation.outcome:
        suspects = tuple(x for x in previous.suspects if x.channel not in measured_ids)
        previous = replace(previous, suspects=suspects)
        channels = (
            *(x for x in channels if x.channel not in measured_ids),
            *(x for x in investigation.channels if x.unexplained),
        )
    return replace(
        previous, investigation_id=investigation.id, findings=(*new, *kept), unexplained_channels=channels
    )


def describe_round(case: Case, state: SearchState, plan: RoundPlan) -> str:
    assert state.planned_round
    senders = join_names([state.attempts[x].suspect.sender for x in state.planned_round.attempt_indexes])
    if plan.experiments:
        return f"Confirming {senders} by pushes at random times, while {len(plan.holds)} loops hold."
    if is_automatic(plan.priority_id) and not senders:
        return f"Screening: {case.receiver.id} holds where it is, while the other loops optimize."
    if not senders:
        return (
            f"Searching: {case.receiver.id} holds where it is, "
            f"and {len(plan.holds) - 1} neighbors return to neutral at different times."
        )
    cause = " No loop is pushed, because a guardrail was violated." * state.has_guardrail_violation
    return f"Confirming {senders} by returning it to neutral at a random time.{cause}"


def list_unobserved_loops(case: Case, state: SearchState) -> tuple[str, ...]:
    return tuple(sorted(case.senders.keys() - set(state.held_loops)))


def join_names(loop_ids: tuple[str, ...] | list[str]) -> str:
    more_count = len(loop_ids) - MAX_NAMED_LOOP_COUNT
    return ", ".join(loop_ids[:MAX_NAMED_LOOP_COUNT]) + f" and {more_count} more" * (more_count > 0)


def describe_outcome(case: Case, state: SearchState, ranking: Ranking, outcome: Outcome) -> str:
    receiver, unobserved = case.receiver.id, list_unobserved_loops(case, state)
    if outcome is Outcome.CAUSE_FOUND:
        senders = [x.suspect.sender for x in state.attempts if x.status == "confirmed"]
        return f"{receiver} is harmed by {join_names(senders)}."
    if outcome is Outcome.NO_CAUSE:
        spike_count = sum(x.spike_count for x in ranking.channels)
        caveat = f" No neighbor explains its {spike_count} spikes." * (spike_count > 1)
        return f"None of the {len(case.senders)} neighbors harms {receiver} at present.{caveat}"
    if outcome is Outcome.UNCONFIRMED:
        senders = [x.sender for x in list_suspects(state, ranking)]
        return f"The readings point to {join_names(senders)}, but no randomized test has confirmed that."
    if outcome is Outcome.UNEXPLAINED:
        return f"The neighbors disturb {receiver}, but no single one and no pair explains it."
    if state.void_round_count >= MAX_VOID_ROUND_COUNT:
        return f"{receiver} gave no readings in {MAX_VOID_ROUND_COUNT} rounds: {state.last_void_reason}."
    if unobserved:
        return f"No cause was found, but these neighbors could not be held: {join_names(unobserved)}."
    measured = {x.channel for x in ranking.channels}
    if channels := [x.id for x in case.channels if case.sender_ids_by_channel[x.id] and x.id not in measured]:
        return f"No cause was found, but these channels had too few readings: {join_names(channels)}."
    if state.has_long_search:
        channels = list(ranking.weakly_bounded_channels)
        return f"No cause was found, but the readings of {join_names(channels)} do not rule one out."
    return "No cause was found, but no long search was completed."
