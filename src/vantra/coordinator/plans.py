"""The fleet and the rounds, as far as leases and sessions depend on them."""

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.membership.election import EPOCH_KEY, TIMELINE_KEY, Election
from vantra.coordinator.round_feed import RoundFeed
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.store.interface import Compare


class Plans:
    def __init__(self, fleets: FleetRegistry, feed: RoundFeed, election: Election) -> None:
        self.fleets = fleets
        self.feed = feed
        self._election = election

    @property
    def topology(self) -> Topology | None:
        """None until this node has loaded a fleet."""
        return self.fleets.topology if self.fleets.version else None

    def get_round(self, round_id: int) -> RoundIndex | None:
        active_round = self.feed.rounds.get(round_id)
        return active_round.index if active_round else None

    def list_rounds(self) -> list[RoundIndex]:
        return [active_round.index for active_round in self.feed.rounds.values()]

    def list_loop_rounds(self, loop: Loop) -> list[RoundIndex]:
        """Like `list_rounds`, but it may omit those that have nothing for `loop`."""
        return [x.index for x in self.feed.rounds.values() if x.may_concern(loop.id, loop.resources)]

    def is_active(self, round_id: int) -> bool:
        """Return whether the round may push.

        It may not if it was saved in an earlier timeline: its agents could disagree about the time.
        """
        active_round = self.feed.rounds.get(round_id)
        return (
            active_round is not None
            and not active_round.is_cancelled
            and active_round.retained_guard.revision > self._election.get_fence(TIMELINE_KEY).revision
        )

    def is_preempted(self, round_id: int, loop_id: str) -> bool:
        """The round must be active."""
        return loop_id in self.feed.rounds[round_id].preempted_loops

    def may_push(self, round_id: int, experiment_id: str) -> bool:
        return (
            self.is_active(round_id) and experiment_id not in self.feed.rounds[round_id].cancelled_experiments
        )

    def list_fences(self, round_id: int) -> list[Compare]:
        """Return compares that are true while nothing more of an active round is cancelled, in this epoch."""
        return [
            self.feed.rounds[round_id].open_guard,
            *map(self._election.get_fence, (EPOCH_KEY, TIMELINE_KEY)),
        ]
