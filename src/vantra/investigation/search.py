"""The state machine of an investigation.

A search round holds the receiver where it is, and each neighbor at neutral for its own interval. The readings
rank the neighbors. A suspect then gets an attempt: trains if it may be pushed, and otherwise holds at random
times. After a failed attempt, another search comes first.

Invariants:
- An attempt's suspect and level are saved before its schedule is drawn.
- The levels of all attempts of one method add up to at most `false_alarm_rate`. That bounds the probability
  that an investigation names any loop falsely by pushes, and likewise by holds.
- A train that was granted and then voided spends its level, since the fault may depend on the draw.
"""

from collections.abc import Collection, Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from vantra.experiment.lag import Lag
from vantra.fleet.model import Loop
from vantra.fleet.positions import compute_value
from vantra.investigation.cases import Case
from vantra.investigation.randomized_tests import (
    HoldDesign,
    estimate_effect,
    evaluate_hold,
    evaluate_train,
    list_relays,
)
from vantra.investigation.ranking import (
    MIN_READING_COUNT,
    Ranking,
    Suspect,
    get_harm_sign,
    is_beyond_guardrail,
)
from vantra.investigation.recordings import Recording, sample_log
from vantra.protocol.investigations import Method, Outcome, TrainEvidence
from vantra.protocol.records import VoidReason

MAX_SEARCH_COUNT = 5
MAX_ROUND_COUNT = 12
MAX_VOID_ROUND_COUNT = 3  # Consecutive rounds without readings.
MAX_VOID_TRAIN_COUNT = 3  # Of one sender. A test by holds depends on fewer loops, and on no lease.
MAX_SUSPECT_COUNT = 3
MAX_FAILURE_COUNT = 3  # Of the attempts of one sender.
MAX_ATTEMPT_ROUND_COUNT = 4
MIN_LEVEL_FRACTION = 0.3  # An attempt fails when its level falls to this fraction of the initial one.
MIN_BISECTED_PROBABILITY = 1e-3
_GUARDRAIL_REASONS = frozenset({VoidReason.GUARDRAIL, VoidReason.GUARDRAIL_PREEXISTING})


class Attempt(msgspec.Struct, frozen=True):
    suspect: Suspect
    method: Method
    initial_level: float
    level: float  # For holds, the initial one times the e-values so far. It is confirmed at 1.
    search_count: int  # When it started.
    status: Literal["open", "confirmed", "failed", "void"] = "open"
    round_count: int = 0
    # The remaining fields are set once it is confirmed.
    train: TrainEvidence | None = None
    receiver_values: dict[str, float] = {}
    unheld_loops: tuple[str, ...] = ()
    decided_at: float = 0.0
    size: tuple[float, float] | None = None  # The train's mean effect, and its standard error.


class PlannedRound(msgspec.Struct, frozen=True):
    round_id: int
    attempt_indexes: tuple[int, ...] = ()  # Empty for a search.
    hold_design: HoldDesign | None = None
    unheld_loops: tuple[str, ...] = ()  # In a round of trains, the neighbors that may relay them.
    is_long_search: bool = False


class SearchState(msgspec.Struct, frozen=True):
    attempts: tuple[Attempt, ...] = ()
    planned_round: PlannedRound | None = None
    round_count: int = 0
    search_count: int = 0
    has_long_search: bool = False
    void_round_count: int = 0
    last_void_reason: VoidReason | None = None
    held_loops: tuple[str, ...] = ()  # In a search.
    refusing_loops: tuple[str, ...] = ()  # Their last hold failed, so no train waits for them.
    has_guardrail_violation: bool = False  # No loop is pushed any more.

    @property
    def is_exhausted(self) -> bool:
        return self.round_count >= MAX_ROUND_COUNT or self.void_round_count >= MAX_VOID_ROUND_COUNT

    def list_failed_senders(self) -> frozenset[str]:
        """A train of a joint suspect fails too often to count against it."""
        failed = (x.suspect.sender for x in self.attempts if x.status == "failed" and not x.suspect.partners)
        return frozenset(x for x in failed if not self.list_attempts(x, "confirmed"))

    def list_attempts(self, sender: str, status: str) -> list[Attempt]:
        return [x for x in self.attempts if x.suspect.sender == sender and x.status == status]


class Search(NamedTuple):
    sender_ids: list[str]  # To hold, as far as the limits allow, the most important first.
    is_long: bool


class Tests(NamedTuple):
    """The next attempts. The planner takes the first of these lists from which it can serve any."""

    trains: list[Attempt]
    holds: list[Attempt]


def select_step(
    case: Case, state: SearchState, ranking: Ranking, holdable_ids: Collection[str]
) -> Search | Tests | None:
    """Return what to measure next, or None if the investigation has ended."""
    if state.is_exhausted:
        return None
    suspects = list_suspects(state, ranking)
    if any(tests := list_tests(case, state, [*suspects, *_list_requested_suspects(case, state, ranking)])):
        return tests
    return select_search(state, ranking, holdable_ids, any(_is_open(state, x) for x in suspects))


def select_search(
    state: SearchState, ranking: Ranking, holdable_ids: Collection[str], is_awaited: bool = False
) -> Search | None:
    """Return the next search, if one is of use. `is_awaited` says that a suspect's next attempt needs one."""
    unheld = [
        x
        for x in ranking.probabilities
        if x in holdable_ids and x not in (*state.held_loops, *state.refusing_loops)
    ]
    is_unexplained = ranking.is_ambiguous or any(x.unexplained for x in ranking.channels)
    has_cause = any(x.status == "confirmed" for x in state.attempts)
    # Two searches may have too few events of a joint harm to identify its senders.
    has_spikes = any(x.spike_count > 1 for x in ranking.channels)
    is_needed = is_awaited or is_unexplained or has_spikes or not state.has_long_search
    is_needed |= bool(ranking.weakly_bounded_channels)
    if has_cause or not (unheld or (is_needed and state.search_count < MAX_SEARCH_COUNT)):
        return None
    if ranking.is_ambiguous and state.search_count == 1:
        return Search(
            [x for x, y in ranking.probabilities.items() if y >= MIN_BISECTED_PROBABILITY], is_long=False
        )
    return Search(list(dict.fromkeys([*unheld, *ranking.probabilities])), is_long=state.search_count > 0)


def list_suspects(state: SearchState, ranking: Ranking) -> list[Suspect]:
    """Leave out a suspect that has failed a test, and that the next search did not show again.

    A tentative one is worth a train after the first search, which takes no longer than a second search.
    """
    return [
        x
        for x in ranking.suspects[:MAX_SUSPECT_COUNT]
        if (x.shows_in_last_recording and not x.is_tentative) or not state.list_attempts(x.sender, "failed")
        if state.search_count == 1 or not x.is_tentative
    ]


def select_outcome(case: Case, state: SearchState, ranking: Ranking) -> Outcome:
    if any(x.status == "confirmed" for x in state.attempts):
        return Outcome.CAUSE_FOUND
    if list_suspects(state, ranking):
        return Outcome.UNCONFIRMED
    if ranking.is_ambiguous or any(x.unexplained for x in ranking.channels):
        return Outcome.UNEXPLAINED
    has_all_channels = len(ranking.channels) == sum(
        bool(case.sender_ids_by_channel[x.id]) for x in case.channels
    )
    is_complete = has_all_channels and state.has_long_search and set(state.held_loops) >= case.senders.keys()
    return Outcome.NO_CAUSE if is_complete and not ranking.weakly_bounded_channels else Outcome.INCOMPLETE


def _is_open(state: SearchState, suspect: Suspect) -> bool:
    failure_count = len(state.list_attempts(suspect.sender, "failed"))
    return not state.list_attempts(suspect.sender, "confirmed") and failure_count < MAX_FAILURE_COUNT


def _list_requested_suspects(case: Case, state: SearchState, ranking: Ranking) -> list[Suspect]:
    """Return a hypothesis for each extreme of a requested sender that the readings do not point to."""
    suspects, suspected_ids = [], {x.sender for x in ranking.suspects}
    for sender in (x for x in case.requested_senders if x in case.senders and x not in suspected_ids):
        summary = next((x for x in ranking.channels if sender in case.sender_ids_by_channel[x.channel]), None)
        if summary and (channel := case.get_channel(summary.channel)) and not state.has_guardrail_violation:
            effect = (get_harm_sign(channel) or 1.0) * 2 * case.settings.min_effect * summary.noise
            tested = [x.suspect.positions for x in state.list_attempts(sender, "failed")]
            sides = (
                {x: float(y == "high") - float(y == "low") for x, y in probe.items()}
                for probe in case.senders[sender].list_probes()[:2]
            )
            lag = Lag(channel.lag_seconds)
            suspects += [
                Suspect(sender, channel.id, effect, x, lag, summary.noise, 1, is_requested=True)
                for x in sides
                if x not in tested
            ][:1]
    return suspects


def list_tests(case: Case, state: SearchState, suspects: Sequence[Suspect]) -> Tests:
    """An open attempt goes on with its own suspect, whatever the ranking has become."""
    tests, open_attempts = Tests([], []), [x for x in state.attempts if x.status == "open"]
    for suspect in {x.sender: x for x in (*suspects, *(x.suspect for x in open_attempts))}.values():
        if not (
            suspect.sender in case.senders and case.get_channel(suspect.channel) and _is_open(state, suspect)
        ):
            continue
        current = {x.method: x for x in open_attempts if x.suspect.sender == suspect.sender}
        # A failure says little against a requested extreme, or against the partner of a confirmed sender.
        is_repeatable = suspect.is_requested or any(
            state.list_attempts(x, "confirmed") for x in suspect.partners
        )
        failures = [] if is_repeatable else state.list_attempts(suspect.sender, "failed")
        if not current and any(x.search_count == state.search_count for x in failures):
            continue
        has_failed_train = any(
            x.method == "push" and x.suspect.partners == suspect.partners for x in failures
        )
        may_push = suspect.positions and not (
            state.has_guardrail_violation or suspect.may_violate_guardrail or suspect.is_hold_only
        )
        is_unreliable = (
            sum(x.method == "push" for x in state.list_attempts(suspect.sender, "void"))
            >= MAX_VOID_TRAIN_COUNT
        )
        if may_push and "hold" not in current and not (has_failed_train or is_unreliable):
            tests.trains.append(
                current.get("push") or _create_attempt(case, state, suspect, "push", tests.trains)
            )
        if not (suspect.is_requested or suspect.is_tentative):
            tests.holds.append(current.get("hold") or _create_attempt(case, state, suspect, "hold", ()))
    return tests


def _create_attempt(
    case: Case, state: SearchState, suspect: Suspect, method: Method, others: Sequence[Attempt]
) -> Attempt:
    """The shares of a method's attempts are 2 / (2 * 3), 2 / (3 * 4) and so on, which add up to 1.

    `others` are the attempts that precede it in the same round.
    """
    index = sum(x.method == method for x in state.attempts) + sum(x not in state.attempts for x in others)
    level = case.settings.false_alarm_rate * 2 / ((index + 2) * (index + 3))
    return Attempt(suspect, method, level, level, state.search_count)


def start_round(
    state: SearchState,
    round_id: int,
    attempts: Sequence[Attempt],
    hold_design: HoldDesign | None,
    unheld_loops: Sequence[str],
    is_long_search: bool = False,
) -> SearchState:
    """`attempts` are a prefix of one list of `Tests`, or empty for a search."""
    senders = {x.suspect.sender for x in attempts}
    # The other method's attempt of such a sender is given up.
    earlier = [
        replace(x, status="void")
        if x.status == "open" and x.suspect.sender in senders and x not in attempts
        else x
        for x in state.attempts
    ]
    combined = (*earlier, *(x for x in attempts if x not in earlier))
    planned = PlannedRound(
        round_id, tuple(map(combined.index, attempts)), hold_design, tuple(unheld_loops), is_long_search
    )
    return replace(state, attempts=combined, planned_round=planned)


def apply_round(case: Case, state: SearchState, recording: Recording | None) -> SearchState:
    """Return the state after its planned round. `recording` is None if the receiver did not report."""
    planned, attempts = state.planned_round, list(state.attempts)
    assert planned, "no round is planned"
    for index in planned.attempt_indexes:
        attempts[index] = _apply_test(case, attempts[index], planned, recording)
    state = replace(state, attempts=tuple(attempts), planned_round=None, round_count=state.round_count + 1)
    series = [(x, recording.get_readings(x)[1]) for x in case.receiver.channels] if recording else []
    reasons = {recording.abort_reason, *(x.void_reason for x in recording.trains)} if recording else set()
    if reasons & _GUARDRAIL_REASONS or any(is_beyond_guardrail(x, values) for x, values in series):
        state = replace(state, has_guardrail_violation=True)
    if not (recording and any(len(y) >= MIN_READING_COUNT for x, y in series if case.get_channel(x.id))):
        reason = recording.abort_reason if recording else VoidReason.NOT_STARTED
        return replace(
            state,
            void_round_count=state.void_round_count + 1,
            last_void_reason=reason or VoidReason.MISSING_PHASE,
        )
    held = set(filter(recording.has_held, recording.planned_holds))
    refusing = set(state.refusing_loops) - held
    if not recording.abort_reason:
        refusing |= recording.planned_holds.keys() - held
    state = replace(state, void_round_count=0, refusing_loops=tuple(sorted(refusing)))
    if planned.attempt_indexes:
        return state
    return replace(
        state,
        search_count=state.search_count + 1,
        has_long_search=state.has_long_search or (planned.is_long_search and not recording.abort_reason),
        held_loops=tuple(sorted(held.union(state.held_loops))),
    )


def _apply_test(case: Case, attempt: Attempt, planned: PlannedRound, recording: Recording | None) -> Attempt:
    suspect, channel = attempt.suspect, case.get_channel(attempt.suspect.channel)
    if not (recording and channel):
        return replace(attempt, status="void")
    attempt = replace(attempt, round_count=attempt.round_count + 1)
    if planned.hold_design:
        if not recording.has_held(suspect.sender):
            return replace(attempt, status="void")
        attempt = replace(
            attempt, level=attempt.level * evaluate_hold(recording, planned.hold_design, channel, suspect)
        )
        is_confirmed = attempt.level >= 1
    else:
        [train] = [x for x in recording.trains if x.sender == suspect.sender]
        if not train.was_granted:
            return (
                attempt if attempt.round_count < MAX_ATTEMPT_ROUND_COUNT else replace(attempt, status="void")
            )
        edges = (
            None
            if train.void_reason
            else evaluate_train(recording, train, channel, suspect, attempt.level, attempt.round_count)
        )
        if edges is None:
            return replace(attempt, status="void")
        is_confirmed = edges.is_detection and not list_relays(recording, train, planned.unheld_loops)
        evidence = TrainEvidence(suspect.sender, train.token, edges.rise, edges.fall, edges.threshold)
        unheld_loops = tuple(sorted({*attempt.unheld_loops, *planned.unheld_loops}))
        size = estimate_effect(recording, train, channel) if is_confirmed else None
        min_harm = channel.min_effect_absolute or case.settings.min_effect * suspect.noise
        if size and not suspect.is_requested and abs(size[0]) < suspect.active_fraction * min_harm / 2:
            return replace(attempt, status="failed")  # It is real, but far too small to be the cause.
        attempt = replace(
            attempt, level=edges.next_level, train=evidence, unheld_loops=unheld_loops, size=size
        )
    if is_confirmed:
        values = _find_held_values(case.receiver, recording)
        return replace(attempt, status="confirmed", receiver_values=values, decided_at=recording.end)
    has_failed = attempt.level <= MIN_LEVEL_FRACTION * attempt.initial_level
    return (
        replace(attempt, status="failed")
        if has_failed or attempt.round_count >= MAX_ATTEMPT_ROUND_COUNT
        else attempt
    )


def _find_held_values(receiver: Loop, recording: Recording) -> dict[str, float]:
    if not (log := recording.logs.get(receiver.id)):
        return {}
    middle = np.array([(recording.start + recording.end) / 2])
    positions = {name: float(sample_log(log, name, middle)[0]) for name in receiver.parameters}
    return {x: compute_value(receiver.parameters[x], y) for x, y in positions.items() if np.isfinite(y)}
