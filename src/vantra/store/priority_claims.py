"""The resources on which some work goes ahead of the sweep.

A claim only keeps the sweep from planning there. The rounds' reservations are what excludes an overlap (P5).
"""

import msgspec

from vantra.fleet.topology import Topology
from vantra.store.codec import Codec
from vantra.store.interface import Put

CLAIM_PREFIX = "priority-claim/"


class PriorityClaim(msgspec.Struct, frozen=True):
    resources: frozenset[str]
    # Set while the work waits for a share of `max_held_fraction` or `max_concurrent_pushes`.
    is_fleet_wide: bool = False

    def list_resources(self, topology: Topology) -> frozenset[str]:
        """Return `resources` and all that share an exclusion group with them."""
        resources, groups = set(self.resources), topology.settings.exclusion_groups
        return frozenset(resources.union(*(x for x in groups if not resources.isdisjoint(x))))


CLAIM_CODEC = Codec(PriorityClaim)


def get_claim_key(work_id: int) -> str:
    return f"{CLAIM_PREFIX}{work_id}"


def build_claim_put(work_id: int, claim: PriorityClaim) -> Put:
    return Put(get_claim_key(work_id), CLAIM_CODEC.encode(claim))
