"""The automatic investigation of one receiver after a sweep.

A sweep holds the receiver at neutral, and most of its neighbors with it. A screen holds only the receiver,
where its tuner is, and compares the readings with the neighbors' trials and with the sweep's noise. A suspect
that the map does not explain, and that a second screen shows again, gets the tests of `search`.
"""

from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from vantra.fleet.topology import Topology
from vantra.investigation import search
from vantra.investigation.cases import Case
from vantra.investigation.ranking import Ranking, Suspect
from vantra.protocol.investigations import (
    CandidateStatus,
    ChannelSummary,
    ExcessNoise,
    Finding,
    Investigation,
    Outcome,
)
from vantra.protocol.sweeps import DailyInterval
from vantra.protocol.verdicts import ChannelNoise, ReceiverState

MAX_SCREEN_COUNT = 3
MIN_SUSPECT_MULTIPLE = 5.0  # Of the noise.
MAX_MISFIT_FRACTION = 0.25  # Of the channel's largest known effect. A smaller term may only correct that one.
MIN_EXCESS_RATIO = 4.0  # Of two noise levels.
SCREEN_READING_COUNT = 60
MAX_EXPECTED_SPIKE_FRACTION = 0.2  # Of the observed spikes, those that the sweep's rate may explain.
MAX_OUTSIDE_LOOP_COUNT = 400


class Baseline(msgspec.Struct, frozen=True):
    """What the sweep has shown of the receiver."""

    noise: tuple[ChannelNoise, ...]
    cleared_senders: frozenset[str]
    known_sizes: dict[str, float]  # By channel, the largest effect of the other senders.
    is_noisy: bool  # The sweep's noise is far above the usual.
    is_long: bool  # The budget allows a long first screen.
    measurement_hours: tuple[DailyInterval, ...] = ()
    findings: tuple[Finding, ...] = ()  # Of earlier investigations.

    def get_noise(self, channel_id: str) -> ChannelNoise | None:
        return next((x for x in self.noise if x.channel == channel_id), None)


def summarize_map(state: ReceiverState) -> tuple[frozenset[str], dict[str, float]]:
    """Return `Baseline.cleared_senders` and `Baseline.known_sizes`."""
    cleared = {x.sender for x in state.verdicts if not (x.coupled or x.is_withdrawn)} - state.undecided.keys()
    effects = [(y.channel, y.effect) for x in state.verdicts for y in x.list_effects()]
    effects += [(x.channel, x.effect) for x in state.estimates.values()]
    return frozenset(cleared), dict(sorted((channel, abs(effect)) for channel, effect in effects))


def list_outside_loops(topology: Topology, case: Case) -> list[str]:
    """Return loops that share no resource with the receiver, those on its neighbors' resources first."""
    loop_ids, excluded = dict[str, None](), {case.receiver.id, *case.senders}
    resources = sorted({x for sender in case.senders.values() for x in sender.resources})
    for resource in (*resources, *topology.resource_kinds):
        loop_ids.update((x, None) for x in topology.senders_by_resource[resource] if x not in excluded)
        if len(loop_ids) >= MAX_OUTSIDE_LOOP_COUNT:
            break
    return list(loop_ids)[:MAX_OUTSIDE_LOOP_COUNT]


def select_unmapped_suspects(baseline: Baseline, declared_ids: Collection[str], ranking: Ranking) -> Ranking:
    """Keep the suspects that the map does not explain, and of the outside loops only those."""

    def is_unmapped(suspect: Suspect) -> bool:
        noise, known_size = baseline.get_noise(suspect.channel), baseline.known_sizes.get(suspect.channel, 0)
        min_size = MIN_SUSPECT_MULTIPLE * min(suspect.noise, noise.noise if noise else suspect.noise)
        senders = (suspect.sender, *suspect.partners)
        return (
            not suspect.is_tentative
            and abs(suspect.effect) >= max(min_size, MAX_MISFIT_FRACTION * known_size)
            and any(x in baseline.cleared_senders or x not in declared_ids for x in senders)
        )

    # The sweep pushes no loop on the resources of another, so neither does a screen.
    suspects = [
        replace(x, is_hold_only=x.sender not in declared_ids) for x in filter(is_unmapped, ranking.suspects)
    ]
    listed_ids = {*declared_ids, *(x.sender for x in suspects)}
    probabilities = {x: y for x, y in ranking.probabilities.items() if x in listed_ids}
    return ranking._replace(suspects=suspects, probabilities=probabilities)


def list_excess_noise(baseline: Baseline, channels: Collection[ChannelSummary]) -> list[ExcessNoise]:
    """Return the channels that vary far more than in the sweep, also after the neighbors' fitted effects."""
    return [
        ExcessNoise(x.channel, x.unit, x.noise, noise.noise, "operating_point")
        for x in channels
        if (noise := baseline.get_noise(x.channel))
        and x.noise > max(MIN_EXCESS_RATIO * noise.noise, baseline.known_sizes.get(x.channel, 0.0))
    ]


def _has_new_spikes(baseline: Baseline, channel: ChannelSummary, screen_count: int) -> bool:
    """A joint harm is rare, so its first events look like spikes. One spike in two screens is none."""
    noise = baseline.get_noise(channel.channel)
    expected_count = noise.disturbance_rate * SCREEN_READING_COUNT * (2 * screen_count - 1) if noise else 0.0
    return channel.spike_count >= max(screen_count, expected_count / MAX_EXPECTED_SPIKE_FRACTION)


def list_spiking_channels(baseline: Baseline, channels: Collection[ChannelSummary]) -> list[ChannelSummary]:
    """Return the channels whose spikes are far more frequent than in the sweep, after all screens."""
    return [replace(x, unexplained=0.0) for x in channels if _has_new_spikes(baseline, x, MAX_SCREEN_COUNT)]


def list_recurring_findings(baseline: Baseline, ranking: Ranking) -> tuple[Finding, ...]:
    """Return the earlier findings whose senders are suspects again. They need no new test."""
    suspects = {(x.sender, x.channel) for x in ranking.suspects}
    return tuple(x for x in baseline.findings if all((y, x.channel) in suspects for y in x.senders))


def select_step(
    case: Case, baseline: Baseline, state: search.SearchState, ranking: Ranking
) -> search.Search | search.Tests | None:
    """Return what to measure next, or None if the investigation has ended. No search holds a neighbor."""
    if state.is_exhausted:
        return None
    if not state.search_count:
        return search.Search([], baseline.is_long)
    found_ids = {x for finding in list_recurring_findings(baseline, ranking) for x in finding.senders}
    suspects = [x for x in ranking.suspects if x.sender not in found_ids][: search.MAX_SUSPECT_COUNT]
    repeated = [x for x in suspects if x.shows_in_last_recording]
    if state.search_count > 1 and any(tests := search.list_tests(case, state, repeated)):
        return tests
    is_needed = (
        (repeated if state.search_count > 1 else suspects)
        or ranking.is_ambiguous
        or any(_has_new_spikes(baseline, x, state.search_count) for x in ranking.channels)
        or (state.search_count == 1 and (baseline.is_noisy or list_excess_noise(baseline, ranking.channels)))
    )
    has_cause = (found_ids and not suspects) or any(x.status == "confirmed" for x in state.attempts)
    return (
        search.Search([], True)
        if is_needed and not has_cause and state.search_count < MAX_SCREEN_COUNT
        else None
    )


def select_outcome(baseline: Baseline, state: search.SearchState, ranking: Ranking) -> Outcome:
    """A screen holds no neighbor, so it never rules a cause out."""
    if list_recurring_findings(baseline, ranking) or any(x.status == "confirmed" for x in state.attempts):
        return Outcome.CAUSE_FOUND
    if state.search_count > 1 and any(x.shows_in_last_recording for x in ranking.suspects):
        return Outcome.UNCONFIRMED
    channels = ranking.channels
    is_unexplained = list_excess_noise(baseline, channels) or list_spiking_channels(baseline, channels)
    return Outcome.UNEXPLAINED if is_unexplained else Outcome.INCOMPLETE


def list_untested_senders(investigation: Investigation) -> set[str]:
    """Return the suspects that several screens have shown, and whose test could not run."""
    is_unconfirmed = investigation.outcome is Outcome.UNCONFIRMED
    return {x.sender for x in investigation.ranking if is_unconfirmed and x.status is CandidateStatus.SUSPECT}


def list_contradicted_senders(
    case: Case, baseline: Baseline, findings: Collection[Finding], channels: Collection[ChannelSummary]
) -> set[str]:
    """Return the senders of `findings`, and all on a channel whose noise an undeclared sender has made up."""
    senders = {x for finding in findings for x in finding.senders}
    for channel in channels:
        noise = baseline.get_noise(channel.channel)
        has_undeclared = any(x.is_undeclared and x.channel == channel.channel for x in findings)
        if has_undeclared and noise and noise.noise > MIN_EXCESS_RATIO * channel.noise:
            senders.update(case.sender_ids_by_channel.get(channel.channel, ()))
    return senders
