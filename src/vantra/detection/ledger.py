"""A mutable working copy of one receiver's evidence."""

import functools
import itertools
import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Evidence, decode_evidence, store_evidence
from vantra.detection.model.responses import LagRange
from vantra.experiment.demand import LagPolicy, list_probe_factors
from vantra.fleet.model import Channel
from vantra.fleet.topology import Topology
from vantra.protocol.reasons import UNFINISHED_REASONS
from vantra.protocol.verdicts import ReceiverState, Verdict

MAX_EXPERIMENT_LEAD = 10  # Of any open pair over one with a response.


class Suspect(NamedTuple):
    channel: int
    test: int


class Ledger:
    def __init__(self, topology: Topology, state: ReceiverState, evidence: Evidence | None = None) -> None:
        self.topology = topology
        self.settings = topology.settings
        self.loop = topology.loops[state.receiver]
        self.evidence = evidence or decode_evidence(state)
        self.pairs = self.evidence.pairs
        self.sender_indexes = {pair.sender: index for index, pair in enumerate(self.pairs)}
        self.sender_count = sum(not pair.has_left for pair in self.pairs)  # The departed ones follow them.
        self.last_round_id = state.last_round_id
        self.is_open = np.zeros(len(self.pairs), bool)
        self.is_open[[self.sender_indexes[sender] for sender in state.open_senders]] = True
        pairs = self.pairs
        list_factors = functools.cache(
            lambda x: () if pairs[x].has_left else list_probe_factors(topology.loops[pairs[x].sender])
        )
        self.compute_ramp_seconds = functools.cache(lambda x: topology.loops[x].compute_ramp_seconds())
        # False for evidence without channels or of another fleet version, which `open_pairs` converts.
        self.is_current = [x.id for x in self.evidence.channels] == [x.id for x in self.loop.channels]
        self.is_current &= all(x in topology.loops for x in self.list_senders())
        self.channels = [
            ChannelState(
                model,
                x,
                self.loop,
                self.settings,
                self._combine_policies(x),
                list_factors,
                state.max_hold_seconds or math.inf,
            )
            for model, x in zip(self.evidence.channels, self.loop.channels, strict=False)
        ]

    def list_senders(self) -> list[str]:
        """Return the ids of the current senders, by index."""
        return [pair.sender for pair in self.pairs[: self.sender_count]]

    def list_resource_kinds(self, channel: Channel, sender: int | None = None) -> set[str]:
        """Return the kinds of the resources through which `sender`, or any loop, reaches `channel`."""
        resources = set(self.loop.get_channel_resources(channel))
        if sender is not None:
            pair = self.pairs[sender]
            resources.intersection_update(() if pair.has_left else self.topology.loops[pair.sender].resources)
        return {self.topology.resource_kinds[resource] for resource in resources}

    def _combine_policies(self, channel: Channel) -> LagPolicy:
        policies = [self.evidence.lag_policies.get(x, LagPolicy()) for x in self.list_resource_kinds(channel)]
        answers = {policy.are_neighbors_slower for policy in policies}
        strictest = next((answer for answer in (True, None) if answer in answers), False)
        return LagPolicy(strictest, any(policy.has_long_delays for policy in policies))

    def mark_senders(self, channel: ChannelState, selection: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return, by sender, whether `selection` contains one of its tests on `channel`."""
        marks = np.zeros(len(self.pairs), bool)
        marks[channel.tests["sender"][selection]] = True
        return marks

    def mark_required_senders(self, channel: ChannelState) -> NDArray[np.bool_]:
        """Mark the senders that may move `channel` by `min_effect`. No train counts unless they hold."""
        marks = self.mark_senders(channel, channel.mark_uncleared(channel.planned_ranges))
        marks[[sender for sender, x in channel.model.neighbors.items() if x.largest_size]] = True
        return marks

    def select_suspects(self) -> dict[int, Suspect]:
        """Return, by sender index, the one test through which an open pair is to be confirmed."""
        ranked, has_suspect = [], np.zeros(len(self.pairs), bool)
        for channel in self.channels:
            has_suspect[channel.tests["sender"][channel.tests["is_suspect"]]] = True
        has_suspect &= self.is_open
        for index, channel in enumerate(self.channels if has_suspect.any() else ()):
            tests = channel.tests
            is_candidate = tests["is_suspect"] | (tests["score"] > VISIBLE_SCORE)
            for row in (is_candidate & has_suspect.take(tests["sender"])).nonzero()[0].tolist():
                test = tests[row]
                sender, probe, _, _, score = test.item()[:5]
                pair, failure_count = self.pairs[sender], int(test["failure_count"])
                if not pair.is_confirmed:
                    is_started = bool(
                        pair.attempt and (pair.attempt.channel, pair.attempt.probe) == (index, probe)
                    )
                    # A monotonic coupling helps at one extreme and harms at the other, and the harm is shown.
                    is_harmful = channel.is_harmful(row) and failure_count < 2
                    score /= (1 + failure_count) * channel.list_probe_factors(sender)[probe]
                    ranked.append((is_started, is_harmful, score, sender, Suspect(index, row)))
        return {sender: suspect for *_, sender, suspect in sorted(ranked)}

    def mark_screened_tests(self, channel: ChannelState, is_coupled: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Mark the tests that need more pulses. A visible effect of a sender in `is_coupled` needs none."""
        # A train waits for its sender's other requests, which never end on a channel without usable readings.
        is_deferred = is_coupled & np.array([x.empty_count and not x.is_confirmed for x in self.pairs], bool)
        is_open = (self.is_open & ~is_deferred)[channel.tests["sender"]]
        is_needed = channel.mark_unresolved(channel.planned_ranges, is_coupled)
        if not channel.is_calibrated and not (is_open & is_needed).any():
            is_needed = channel.mark_waiting(
                is_coupled
            )  # Cleared tests wait for a noise unit that was withdrawn.
        return np.asarray(is_open & is_needed)

    def list_open_senders(self) -> tuple[str, ...]:
        return tuple(itertools.compress(self.sender_indexes, self.is_open.tolist()))

    def list_carried_senders(self) -> tuple[int, ...]:
        """Return the indexes of the open pairs that an earlier sweep left unfinished, or that must go first.

        A response that the model misdescribes keeps the channel's other tests open, and their looks would
        displace its long trains in every round.
        """
        indexes = (self.sender_indexes[sender] for sender in self.evidence.carried_since)
        carried = [x for x in indexes if not self.pairs[x].is_confirmed]
        counts = [x.experiment_count for x, is_open in zip(self.pairs, self.is_open, strict=True) if is_open]
        max_count = max(counts, default=0) - MAX_EXPERIMENT_LEAD
        for channel in self.channels if counts else ():
            for sender, neighbor in channel.model.neighbors.items():
                is_starved = neighbor.size and self.pairs[sender].experiment_count < max_count
                carried += [sender] * bool(is_starved or channel.is_misdescribed(sender))
        return tuple(x for x in dict.fromkeys(carried) if self.is_open[x])

    def store_evidence(self, state: ReceiverState) -> ReceiverState:
        """Return `state` with the evidence, and with the noise units in the verdicts of its version.

        A channel without open or unfinished pairs drops its readings.
        """
        is_unfinished = [state.undecided.get(x.sender) in UNFINISHED_REASONS for x in self.pairs]
        is_kept = self.is_open | np.array(is_unfinished, bool)
        for channel in self.channels:
            tests = channel.tests
            if not is_kept[tests["sender"]].any():
                channel.model.segments, channel.model.noise.fitted_count = [], 0
                tests = tests[channel.mark_uncleared(int(~LagRange(0)))]
            channel.model.tests = tests.tobytes()
        verdicts = (self._add_noise_units(x) if x.version == state.version else x for x in state.verdicts)
        return store_evidence(replace(state, verdicts=tuple(verdicts)), self.evidence)

    def _add_noise_units(self, verdict: Verdict) -> Verdict:
        """They make the sizes of two verdicts comparable after a change of a channel's unit."""
        channel_ids = {effect.channel for effect in verdict.effects}
        noise_units = tuple(
            (x.model.id, float(x.model.noise.unit))
            for x in self.channels
            if x.model.id in channel_ids or x.configuration.min_effect_absolute
        )
        return replace(verdict, noise_units=noise_units) if noise_units else verdict
