"""Which pairs a fleet change restarts, and which of them the active sweep measures again.

A sweep covers the pairs that exist at its start, so a pair that a change creates is not opened. The limits
on the others make a sweep end however often the fleet changes.
"""

from collections.abc import Iterable, Mapping, Set
from typing import Protocol

from vantra.detection.reconfiguration import list_active_senders
from vantra.fleet.layered_dict import list_changed_keys
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import expand_scope
from vantra.protocol.fleets import MAX_RESTART_COUNT
from vantra.protocol.sweeps import Sweep
from vantra.protocol.verdicts import ReceiverState

# After this many invalidating changes during a sweep, a change restarts only the pairs that are still open.
MAX_REOPENING_COUNT = 8


class ChangeHistory(Protocol):
    """These fields are those of `FleetRecord`."""

    @property
    def sender_change_times(self) -> Mapping[str, float]: ...

    @property
    def receiver_change_times(self) -> Mapping[str, float]: ...

    @property
    def resource_versions(self) -> Mapping[str, int]: ...

    @property
    def join_times(self) -> Mapping[str, float]: ...

    @property
    def predecessors(self) -> Mapping[str, tuple[str, ...]]: ...

    @property
    def restart_times(self) -> Mapping[str, tuple[float, ...]]: ...


def _list_changed_ids(old: Mapping[str, float], new: Mapping[str, float], topology: Topology) -> set[str]:
    """Times also show a change that a later one has undone, and a loop that has left and returned."""
    return {
        x for x in list_changed_keys(old, new) if x in topology.loops and new.get(x) not in (None, old.get(x))
    }


class ChangedPairs:
    """The constructor is CPU-bound."""

    def __init__(
        self,
        old_version: int,
        old: Topology,
        old_history: ChangeHistory,
        new: Topology,
        history: ChangeHistory,
        sweep: Sweep | None,
    ) -> None:
        self.old_version, self.old, self.new, self.sweep = old_version, old, new, sweep
        # These two have only loops of both fleets.
        self.changed_senders = _list_changed_ids(
            old_history.sender_change_times, history.sender_change_times, old
        )
        self.changed_receivers = _list_changed_ids(
            old_history.receiver_change_times, history.receiver_change_times, old
        )
        versions = history.resource_versions
        changed_resources = list_changed_keys(old_history.resource_versions, versions)
        resources = (x for x in changed_resources if versions.get(x, 0) > old_version)
        members = (x[r] for r in resources for x in (new.senders_by_resource, new.receivers_by_resource))
        removed_ids = {x for x in new.list_changed_loops(old) if x not in new.loops}
        self.receiver_ids = sorted(removed_ids.union(*members))
        self.join_times = history.join_times
        self.successors = {  # By removed loop.
            predecessor: loop_id
            for loop_id, predecessors in (history.predecessors.items() if removed_ids else ())
            for predecessor in predecessors
            if predecessor in removed_ids and loop_id in history.join_times
        }
        self._scope = expand_scope(new, sweep.scope) if sweep and sweep.scope and self.receiver_ids else None
        restart_times = {
            loop_id: [time for time in times if time >= sweep.started_at]
            for loop_id, times in history.restart_times.items()
            if sweep and times[-1] >= sweep.started_at
        }
        self._exhausted_loops = {x for x, times in restart_times.items() if len(times) > MAX_RESTART_COUNT}
        self._may_reopen = len(set[float]().union(*restart_times.values())) <= MAX_REOPENING_COUNT

    def list_restarted_senders(self, receiver: str) -> set[str]:
        """Return the senders whose pair with `receiver` is new, or needs fresh evidence."""
        senders = set(self.new.list_senders(receiver))
        if receiver in self.old.loops and receiver not in self.changed_receivers:
            senders -= set(self.old.list_senders(receiver)) - self.changed_senders
        return senders

    def select_opened_senders(self, state: ReceiverState, restarted: Set[str]) -> set[str]:
        """Return those of `restarted` that the sweep measures again. `state` must belong to the sweep."""
        senders = set(state.open_senders)
        if self._may_reopen:
            # A retest's receiver also has undecided pairs of earlier sweeps.
            scope = state.undecided.keys() if self._scope is None else self._scope.get(state.receiver, set())
            closed_senders = list_active_senders(state) | (state.undecided.keys() & scope)
            senders |= closed_senders - self.select_exhausted_senders(state.receiver, closed_senders)
        return senders & restarted

    def select_exhausted_senders(self, receiver: str, senders: Iterable[str]) -> set[str]:
        """Return those of `senders` whose pair has a loop that has changed too often for this sweep."""
        return (
            set(senders) if receiver in self._exhausted_loops else self._exhausted_loops.intersection(senders)
        )
