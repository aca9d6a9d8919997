"""The cost of an investigation, from planning the rounds of its two usual courses."""

from collections.abc import Mapping

from msgspec.structs import replace

from vantra.experiment.demand import compute_held_limit
from vantra.experiment.lag import Lag
from vantra.fleet.model import Channel
from vantra.fleet.topology import Topology
from vantra.investigation.cases import Case
from vantra.investigation.ranking import Suspect
from vantra.investigation.search import (
    MAX_ATTEMPT_ROUND_COUNT,
    MAX_ROUND_COUNT,
    MAX_SEARCH_COUNT,
    MAX_SUSPECT_COUNT,
    Attempt,
    Search,
    Tests,
)
from vantra.planning.costs.timeline import RoundTimeline, StartConditions
from vantra.planning.investigations.planner import InvestigationPlanner, InvestigationRound
from vantra.protocol.costs import InvestigationPlan

# Effects are in noise units. A weaker cause takes a longer train, up to the hold cap.
ASSUMED_EFFECT = 10.0
MIN_SUSPECT_EFFECT = 5.0  # The first search shows a further harm from about this size on.
MIN_CLEAR_EFFECT = 8.0  # From this size on, a test by holds takes the fewest rounds.
FIRST_ATTEMPT_SHARE = 1 / 3  # Of the false-alarm rate.
HOLD_TEST_ROUND_COUNT = 2


class _Course:
    def __init__(self, topology: Topology, case: Case, conditions: StartConditions) -> None:
        self.timeline = RoundTimeline(topology, conditions)
        self.unheld_ids = sorted(case.senders, key=lambda x: x not in case.map_effects)
        self._case = case
        self._held_limit = compute_held_limit(topology) if topology.settings.max_held_fraction < 1 else None

    def add_round(self, step: Search | Tests) -> InvestigationRound | None:
        request = replace(self.timeline.build_request(0, 0), held_limit=self._held_limit)
        if planned := InvestigationPlanner(self._case, request, ()).plan_round(step):
            self.timeline.add_round(planned.plan)
            held_ids = {hold.loop for hold in planned.plan.holds}
            self.unheld_ids = [x for x in self.unheld_ids if x not in held_ids]
        return planned

    def add_search(self, is_long: bool) -> bool:
        """Return whether it holds a neighbor for the first time."""
        count = len(self.unheld_ids)
        self.add_round(Search(list(dict.fromkeys([*self.unheld_ids, *self._case.senders])), is_long))
        return len(self.unheld_ids) < count

    def add_tests(self, attempts: list[Attempt]) -> None:
        """The trains share a round as far as the caps allow. A suspect without one is tested by holds."""
        while attempts:
            if planned := self.add_round(Tests(attempts, [])):
                attempts = attempts[len(planned.attempts) :]
                continue
            attempt, *attempts = attempts
            is_clear = attempt.suspect.effect >= MIN_CLEAR_EFFECT
            for _ in range(HOLD_TEST_ROUND_COUNT if is_clear else MAX_ATTEMPT_ROUND_COUNT):
                self.add_round(Tests([], [replace(attempt, method="hold")]))


def _list_expected_attempts(case: Case, noise_units: Mapping[str, float]) -> list[Attempt]:
    """Return a test of the map's largest harms, or else of one on the channel with the most neighbors."""
    harms = sorted(
        (
            (abs(effect) / noise_units[channel.id], sender, channel)
            for sender, (channel_id, effect) in case.map_effects.items()
            if (channel := case.get_channel(channel_id)) and noise_units.get(channel_id) and effect
            if sender in case.senders
        ),
        reverse=True,
    )
    if not harms:
        channel = max(case.channels, key=lambda x: len(case.sender_ids_by_channel[x.id]))
        harms = [(ASSUMED_EFFECT, case.sender_ids_by_channel[channel.id][0], channel)]
    further = (x for x in harms[1:MAX_SUSPECT_COUNT] if x[0] >= MIN_SUSPECT_EFFECT)
    return [_build_attempt(case, *x) for x in (harms[0], *further)]


def _build_attempt(case: Case, effect: float, sender: str, channel: Channel) -> Attempt:
    probe = case.senders[sender].list_probes()[0]
    positions = {name: float(level == "high") - float(level == "low") for name, level in probe.items()}
    suspect = Suspect(sender, channel.id, effect, positions, Lag(channel.lag_seconds), 1.0, 1)
    level = FIRST_ATTEMPT_SHARE * case.settings.false_alarm_rate
    return Attempt(suspect, "push", level, level, 1)


def estimate_investigation(
    topology: Topology, case: Case, conditions: StartConditions, noise_units: Mapping[str, float]
) -> InvestigationPlan:
    """`topology` has the loops of `case`, which must have a sender. `noise_units` are by channel id."""
    with_cause, without_cause = _Course(topology, case, conditions), _Course(topology, case, conditions)
    pairs = {case.receiver.id: list(case.senders)}
    with_cause.add_search(is_long=False)
    first = with_cause.timeline.summarize_cost(pairs)
    with_cause.add_tests(_list_expected_attempts(case, noise_units))
    without_cause.add_search(is_long=False)
    for _ in range(MAX_ROUND_COUNT - 1):
        if not (without_cause.add_search(is_long=True) and without_cause.unheld_ids):
            break
    found = with_cause.timeline.summarize_cost({})
    unheld_pairs = {case.receiver.id: without_cause.unheld_ids} if without_cause.unheld_ids else {}
    cleared = without_cause.timeline.summarize_cost(unheld_pairs)
    for _ in range(MAX_SEARCH_COUNT - cleared.round_count):
        without_cause.add_search(is_long=True)
    longest = without_cause.timeline.summarize_cost({})
    return InvestigationPlan(
        len(case.senders),
        first.duration_seconds / 3600 if first.round_count else None,
        found.held_seconds / 3600,
        found.duration_seconds / 3600,
        cleared.held_seconds / 3600,
        cleared.duration_seconds / 3600,
        cleared.reasons,
        longest.held_seconds / 3600,
        longest.duration_seconds / 3600,
    )
