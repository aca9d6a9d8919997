"""Pure rules: how the senders that harm one channel share its stated tolerance.

Their harms add up, so each gets an equal part. That includes those without a diagnosis, so a limit does not
depend on the order of the diagnoses. `min_effect` is the size from which one coupling counts, so it is
not shared.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from vantra.coordinator.diagnosis.succession import list_tolerances, select_tolerances
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.effects import is_channel_reached, is_effect_harmful
from vantra.diagnosis.cases import DatedTolerance, compute_harm
from vantra.protocol.diagnoses import ChannelDiagnosis, DiagnosisRecord, DiagnosisRequest, Tolerance
from vantra.protocol.verdicts import Verdict


class ToleranceShares:
    """A channel's tolerance is the newest that a request or a diagnosis of one of its senders states."""

    def __init__(
        self,
        fleet: FleetVersion,
        rows: Mapping[str, Mapping[str, Verdict]],
        summaries: Mapping[str, DiagnosisRecord],
        request: DiagnosisRequest | None = None,
        requested_at: float = 0.0,
    ) -> None:
        """`rows` has the coupled verdicts by receiver and sender, and `summaries` the diagnoses by sender."""
        self._fleet, self._rows, self._summaries = fleet, rows, summaries
        self._request, self._requested_at = request or DiagnosisRequest(is_incremental=True), requested_at
        self._named_senders = self._request.list_named_senders()
        self._senders: dict[tuple[str, str], set[str]] = {}

    def list_senders(self, receiver: str, channel: str) -> set[str]:
        """Return those whose verdict or diagnosis has a harm on the channel."""
        if (receiver, channel) not in self._senders:
            row = self._rows.get(receiver, {}) if receiver in self._fleet.topology.loops else {}
            self._senders[receiver, channel] = {x for x, y in row.items() if self._is_harmful(y, channel)}
        return self._senders[receiver, channel]

    def list_tolerances(self, sender: str, receivers: Iterable[str]) -> list[DatedTolerance]:
        """Return those of the request and of the sender's diagnosis, and the newer ones of other senders."""
        entries = self._list_own_tolerances(sender)
        for receiver in receivers if self._has_tolerances else ():
            for channel in self._fleet.topology.loops[receiver].channels:
                own = self._match_tolerance(entries, receiver, channel.id)
                if (newest := self._find_tolerance(sender, receiver, channel.id)) and newest != own:
                    entries = [x for x in entries if (x[0].receiver, x[0].channel) != (receiver, channel.id)]
                    entries.append((replace(newest[0], receiver=receiver), newest[1]))
        return entries

    def count_senders(self, sender: str, receiver: str) -> dict[str, int]:
        """Return, by channel, the number of parts of a stated tolerance when `sender` is diagnosed."""
        channels = self._fleet.topology.loops[receiver].channels
        return {x.id: len(self.list_senders(receiver, x.id) | {sender}) for x in channels}

    def find_total(self, sender: str, receiver: str, channel: str) -> Tolerance | None:
        entry = self._find_tolerance(sender, receiver, channel)
        return entry[0] if entry else None

    def exceeds_share(self, sender: str, receiver: str | None = None) -> bool:
        """Return whether the sender's limits allow more than its part, on any channel or on `receiver`'s."""
        summary = self._summaries.get(sender)
        for x in summary.channels if summary else ():
            senders = self.list_senders(x.receiver, x.channel) if receiver in (None, x.receiver) else set()
            if (
                len(senders) > 1
                and sender in senders
                and (total := self.find_total(sender, x.receiver, x.channel))
            ):
                has_short_horizon = x.moment == "mean" and (x.horizon_seconds or 0) < (
                    total.horizon_seconds or 0
                )
                if x.tolerance > total.harm / len(senders) or has_short_horizon:
                    return True
        return False

    @cached_property
    def _has_tolerances(self) -> bool:
        return bool(self._request.tolerances) or any(
            list_tolerances(x, (), 0.0) for x in self._summaries.values()
        )

    def _find_tolerance(self, sender: str, receiver: str, channel: str) -> DatedTolerance | None:
        if not self._has_tolerances:
            return None
        others = sorted(self.list_senders(receiver, channel) - {sender})
        entries = (
            self._match_tolerance(self._list_own_tolerances(x), receiver, channel) for x in (sender, *others)
        )
        return max(filter(None, entries), key=lambda entry: entry[1], default=None)

    def _list_own_tolerances(self, sender: str) -> list[DatedTolerance]:
        """A request that is not incremental discards the earlier tolerances of the senders that it names."""
        is_kept = self._request.is_incremental or (self._named_senders and sender not in self._named_senders)
        summary = self._summaries.get(sender) if is_kept else None
        return list_tolerances(summary, self._request.tolerances, self._requested_at)

    def _match_tolerance(
        self, entries: Sequence[DatedTolerance], receiver: str, channel: str
    ) -> DatedTolerance | None:
        """One for the receiver precedes one for all receivers."""
        matches = [x for x in entries if x[0].channel == channel and x[0].receiver in (None, receiver)]
        valid = (x for x in matches if select_tolerances(self._fleet, [x], receiver))
        return min(valid, key=lambda entry: entry[0].receiver is None, default=None)

    def _is_harmful(self, verdict: Verdict, channel: str) -> bool:
        topology, summary = self._fleet.topology, self._summaries.get(verdict.sender)
        if verdict.sender not in topology.loops or not is_channel_reached(topology, verdict, channel):
            return False
        effects = (x for x in verdict.list_effects() if x.channel == channel)
        diagnoses = (
            x
            for x in (summary.channels if summary else ())
            if (x.receiver, x.channel) == (verdict.receiver, channel)
        )
        receiver = topology.loops[verdict.receiver]
        return any(is_effect_harmful(receiver, x) is not False for x in effects) or any(
            map(_has_harm, diagnoses)
        )


def has_smaller_share(diagnosis: DiagnosisRecord, previous: DiagnosisRecord) -> bool:
    """Return whether `previous` allows more than the part of a shared tolerance that `diagnosis` has used."""
    tolerances = {(x.receiver, x.channel, x.moment): x.tolerance for x in previous.channels}
    return any(
        x.sender_count > 1 and x.tolerance < tolerances.get((x.receiver, x.channel, x.moment), 0.0)
        for x in diagnosis.channels
    )


def _has_harm(channel: ChannelDiagnosis) -> bool:
    """A verdict that only helps at the extremes says nothing of a harm between them."""
    effects = np.array([0.0, *(x for curve in channel.curves for x in curve.effects)])
    return bool(compute_harm(channel.goal, effects).max() > min(channel.min_effect, channel.tolerance))
