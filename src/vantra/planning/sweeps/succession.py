"""A loop that replaces another inherits its couplings, as outdated verdicts, until it is measured."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.verdicts import ReceiverState, Verdict


def find_successors(topology: Topology, patch: FleetPatch) -> dict[str, str]:
    """Return, for the loops that `patch` removes, the loop that replaces each. Of several, the last id.

    An id can be used again, so a loop replaces one of another owner only if `patch` has both.
    """
    if not (removed_ids := {x for x, loop in patch.loops.items() if loop is None}):
        return {}
    unchanged_ids = (x for old in removed_ids for x in topology.replacing_ids.get(old, ()))
    loops = [topology.loops[x] for x in unchanged_ids if x not in patch.loops]
    loops += filter(None, patch.loops.values())
    owners = {x: topology.loops[x].owner for x in removed_ids if x in topology.loops}
    successors = (
        (x.replaces, x.id)
        for x in loops
        if x.replaces in removed_ids and (x.id in patch.loops or owners.get(x.replaces) == x.owner)
    )
    return dict(sorted(successors))


def inherit_couplings(
    topology: Topology,
    state: ReceiverState,
    verdicts: Iterable[Verdict],
    successors: Mapping[str, str],
    join_times: Mapping[str, float],
) -> ReceiverState:
    """Give `state` those couplings of replaced loops whose new pair has no verdict.

    A clearance says nothing about another loop. A verdict from before a loop joined is outdated.
    """
    known = {verdict.sender: verdict for verdict in state.verdicts}
    for verdict in verdicts:
        sender, receiver = (successors.get(x, x) for x in (verdict.sender, verdict.receiver))
        times = [join_times[successors[x]] for x in (verdict.sender, verdict.receiver) if x in successors]
        if (
            verdict.coupled
            and times
            and sender not in known
            and is_candidate_pair(topology, sender, receiver)
        ):
            decided_at = min(verdict.decided_at, *times)
            known[sender] = replace(verdict, sender=sender, receiver=receiver, decided_at=decided_at)
    if len(known) == len(state.verdicts):
        return state
    # A later verdict takes the state's version, which must exceed that of the one that it replaces.
    version = max(state.version, *(verdict.version for verdict in known.values()))
    return replace(state, version=version, verdicts=tuple(known[x] for x in sorted(known)))
