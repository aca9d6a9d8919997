"""Which pairs are measured when loops that a sweep went without are available again, or are new."""

import math
from collections.abc import Collection, Mapping

from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import list_guarded_resources, list_neighborhood
from vantra.protocol.verdicts import ReceiverState, UndecidedReason, Verdict

_UNAVAILABILITY_REASONS = frozenset(
    {UndecidedReason.LOOP_OFFLINE, UndecidedReason.LOOP_EXCLUDED, UndecidedReason.OWNER_VETO}
)


class ReturnedLoops:
    def __init__(
        self,
        topology: Topology,
        loop_ids: Collection[str],
        unseen_spans: Mapping[str, tuple[float, float]] | None = None,
        placement_times: Mapping[str, float] | None = None,
    ) -> None:
        """`unseen_spans` has, by loop, a time in which a process of it has run trials without a session.

        `placement_times` has the time at which each new one of `loop_ids` joined or moved.
        """
        self._topology = topology
        self._placement_times = placement_times or {}
        self._unseen_spans = unseen_spans or {}
        self._loop_ids = frozenset(topology.loops.keys() & loop_ids)
        guarded_resources = list_guarded_resources(topology.loops[x] for x in self._loop_ids)
        # The senders that could not push meanwhile.
        self._senders = self._loop_ids.union(*(topology.senders_by_resource[x] for x in guarded_resources))
        self.receiver_ids = sorted(list_neighborhood([topology], self._senders))

    def select_senders(self, state: ReceiverState) -> set[str]:
        """Return the pairs that the loops' absence left undecided, and those whose verdict names a loop."""
        senders = {
            sender
            for sender, reason in state.undecided.items()
            if reason in _UNAVAILABILITY_REASONS
            and (sender in self._senders or state.receiver in self._loop_ids)
        }
        senders.update(x.sender for x in state.verdicts if self._names_loop(x))
        senders.update(self._list_unmeasured_senders(state))
        senders.update(x.sender for x in state.verdicts if self._may_be_overwritten(x))
        return senders.difference(state.open_senders)

    def _names_loop(self, verdict: Verdict) -> bool:
        """A new loop never counted as noise, so only a coupling, which it may have relayed, depends on it."""
        loop_ids = self._loop_ids.intersection(verdict.unheld_loops)
        return any(verdict.coupled or x not in self._placement_times for x in loop_ids)

    def _list_unmeasured_senders(self, state: ReceiverState) -> list[str]:
        """Return the new loops' pairs without a verdict from after they joined or moved."""
        if not (times := self._placement_times):
            return []
        decided_at = {verdict.sender: verdict.decided_at for verdict in state.verdicts}
        own_time = times.get(state.receiver, -math.inf)
        return [
            sender
            for sender in self._topology.list_senders(state.receiver)
            if decided_at.get(sender, -math.inf) < max(own_time, times.get(sender, -math.inf))
        ]

    def _may_be_overwritten(self, verdict: Verdict) -> bool:
        spans = filter(None, map(self._unseen_spans.get, (verdict.sender, verdict.receiver)))
        return any(
            start <= until and since <= end
            for since, until in spans
            for start, end in verdict.evidence_spans or [(verdict.decided_at, verdict.decided_at)]
        )
