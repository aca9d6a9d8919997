"""Lists the pairs that look coupled but have no verdict."""

from bisect import bisect_left

from vantra.coordinator.maps.cursors import Position
from vantra.coordinator.maps.pairs import list_receivers
from vantra.coordinator.maps.snapshots import STATES_PER_READ, MapSnapshot
from vantra.coordinator.maps.views import describe_estimate
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.views import EstimateView, PairFilter
from vantra.store.pair_codes import DECODED_PAIR_CODES

# Bounds the work of one request on a large fleet. A page may then be short, or empty, and have a cursor.
MAX_STATE_COUNT = 16 * STATES_PER_READ

_PENDING_CODES = {code for code, (_, is_open, reason) in enumerate(DECODED_PAIR_CODES) if is_open or reason}


async def find_suspects(
    snapshot: MapSnapshot, selection: PairFilter, after: Position | None, min_count: int
) -> tuple[list[EstimateView], Position | None]:
    """Return the suspects after `after`, and the position at which the search ended if it is incomplete."""
    topology, (_, first_receiver, after_sender) = snapshot.fleet.topology, after or (0.0, "", "")
    receivers, pending = list_receivers(topology, selection), []
    async for receiver, codes in snapshot.iterate_pair_codes(
        receivers[bisect_left(receivers, first_receiver) :]
    ):
        if not _PENDING_CODES.isdisjoint(codes.values()):
            pending.append(receiver)
        if len(pending) > MAX_STATE_COUNT:
            break
    suspects: list[EstimateView] = []
    for start in range(0, len(pending), STATES_PER_READ):
        if len(suspects) >= min_count or start >= MAX_STATE_COUNT:
            return suspects, (0.0, pending[start], "")
        batch = pending[start : start + STATES_PER_READ]
        for state in await snapshot.receivers.load_map_states(batch, revision=snapshot.data_revisions):
            estimates = (
                describe_estimate(topology, state, sender)
                for sender, estimate in sorted(state.estimates.items())
                if estimate.is_suspect
                and (state.receiver, sender) > (first_receiver, after_sender)
                and selection.loop in (None, sender, state.receiver)
                and selection.visibility.covers_pair(topology, sender, state.receiver)
                and is_candidate_pair(topology, sender, state.receiver)
            )
            suspects += (x for x in estimates if x and selection.resource in (None, *x.resources))
    return suspects, None
