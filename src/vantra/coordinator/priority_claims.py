"""Every process's copy of the priority claims."""

from vantra.coordinator.tasks import Observable
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.reservations import LockRequest
from vantra.protocol.rounds import DIAGNOSIS_PRIORITY_OFFSET
from vantra.store.interface import Store
from vantra.store.mirror import Mirror
from vantra.store.priority_claims import CLAIM_CODEC, CLAIM_PREFIX


class PriorityClaims(Observable[[]]):
    def __init__(self, store: Store) -> None:
        super().__init__()
        # By the id of the work, as text.
        self.mirror = Mirror(store, CLAIM_PREFIX, CLAIM_CODEC.decode, lambda *_: self._notify_listeners())

    def count_investigations(self) -> int:
        return sum(int(work_id) < DIAGNOSIS_PRIORITY_OFFSET for work_id in self.mirror.values)

    def list_resources(self, topology: Topology) -> frozenset[str]:
        """Return the resources on which a sweep may not plan."""
        claims = self.mirror.values.values()
        if any(claim.is_fleet_wide for claim in claims):
            return frozenset(topology.resource_kinds)
        return frozenset[str]().union(*(claim.list_resources(topology) for claim in claims))


def remove_claimed_locks(request: LockRequest, topology: Topology, resources: frozenset[str]) -> LockRequest:
    """A partition neither takes nor waits for `resources` and their loops."""
    if not resources:
        return request
    locks = set(topology.list_resource_locks(resources))
    locks.update(f"loop:{x.id}" for x in topology.loops.values() if not resources.isdisjoint(x.resources))
    return request._replace(locks=request.locks - locks, needed_locks=request.needed_locks - locks)
