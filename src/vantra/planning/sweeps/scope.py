"""Which pairs a retest concerns, and which loops a reviewed plan covers."""

import hashlib
from collections import defaultdict
from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace

from vantra.documents.errors import format_value
from vantra.fleet.model import Fleet, Loop, Settings
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import PairScope

# Changes to these fields of a loop affect neither a round nor a lease.
_LABEL_FIELDS = frozenset({"owner", "kind"})


def get_loop(topology: Topology, loop_id: str) -> Loop:
    if loop_id not in topology.loops:
        raise LookupError(f"loop {format_value(loop_id)} is not in the fleet")
    return topology.loops[loop_id]


def check_resource(topology: Topology, resource_id: str) -> None:
    if resource_id not in topology.senders_by_resource:
        raise LookupError(f"resource {format_value(resource_id)} is not in the fleet")


def is_candidate_pair(topology: Topology, sender_id: str, receiver_id: str) -> bool:
    sender = topology.loops.get(sender_id)
    if not (sender and sender.parameters and sender_id != receiver_id and receiver_id in topology.loops):
        return False
    return not set(sender.resources).isdisjoint(topology.list_observed_resources(receiver_id))


def count_pairs(topology: Topology) -> int:
    return sum(len(topology.list_senders(loop_id)) for loop_id in topology.loops)


def list_guarded_resources(loops: Iterable[Loop]) -> frozenset[str]:
    """Return the resources that reach a channel with a guardrail in one of `loops`."""
    return frozenset(
        resource
        for loop in loops
        for channel in loop.channels
        if channel.has_guardrail
        for resource in loop.get_channel_resources(channel)
    )


def validate_scope(topology: Topology, scope: PairScope) -> None:
    """Raise `LookupError` for an unknown id, and `ValueError` if there is no pair to test."""
    for loop_id in (*scope.loops, *(loop_id for pair in scope.pairs for loop_id in pair)):
        get_loop(topology, loop_id)
    for resource_id in scope.resources:
        check_resource(topology, resource_id)
    for sender, receiver in scope.pairs:
        if not is_candidate_pair(topology, sender, receiver):
            raise ValueError(
                f"pair {sender!r} -> {receiver!r} cannot be tested: the sender must be another loop, "
                "with parameters and a resource that reaches one of the receiver's channels. "
                "An investigation of the receiver can test a sender on any resource"
            )
    if not expand_scope(topology, scope):
        raise ValueError(
            f"loops {list(scope.loops)}, resources {list(scope.resources)} and pairs [] select no pair"
        )


def expand_scope(topology: Topology, scope: PairScope) -> dict[str, set[str]]:
    """Return the selected senders by receiver. Ids that `topology` lacks select nothing."""
    senders: dict[str, set[str]] = defaultdict(set)
    for loop_id in scope.loops:
        if loop_id in topology.loops:
            senders[loop_id].update(topology.list_senders(loop_id))
            for receiver in topology.list_receivers(loop_id):
                senders[receiver].add(loop_id)
    for resource_id in scope.resources:
        for receiver in topology.receivers_by_resource.get(resource_id, ()):
            senders[receiver].update(topology.senders_by_resource[resource_id])
            senders[receiver].discard(receiver)
    for sender, receiver in scope.pairs:
        if is_candidate_pair(topology, sender, receiver):
            senders[receiver].add(sender)
    return {receiver: selected for receiver, selected in senders.items() if selected}


def merge_scopes(first: PairScope | None, second: PairScope) -> PairScope:
    first = first or PairScope()
    return PairScope(
        tuple(dict.fromkeys(first.loops + second.loops)),
        tuple(dict.fromkeys(first.resources + second.resources)),
        tuple(dict.fromkeys(first.pairs + second.pairs)),
    )


def list_neighborhood(topologies: Collection[Topology], loop_ids: Collection[str]) -> frozenset[str]:
    """Return `loop_ids` and the loops that share a resource with one of them in any of `topologies`."""
    resources = {r for t in topologies for x in loop_ids if x in t.loops for r in t.loops[x].resources}
    return frozenset(loop_ids).union(
        *(
            members.get(resource, ())
            for topology in topologies
            for members in (topology.senders_by_resource, topology.receivers_by_resource)
            for resource in resources
        )
    )


def compute_loop_digest(loop: Loop, settings: Settings) -> bytes:
    """Return a hash of all that determines the loop's holds and pushes. The order of resources does not."""
    channels = tuple(replace(x, resources=x.resources and tuple(sorted(x.resources))) for x in loop.channels)
    return _hash_loop(replace(loop, resources=tuple(sorted(loop.resources)), channels=channels), settings)


def matches_loop_digest(loop: Loop, settings: Settings, digest: bytes) -> bool:
    """A sweep that an earlier release has started has digests of the resources in their declared order."""
    return digest == compute_loop_digest(loop, settings) or digest == _hash_loop(loop, settings)


def _hash_loop(loop: Loop, settings: Settings) -> bytes:
    unlabelled = replace(loop.remove_inventory_fields(), **dict.fromkeys(_LABEL_FIELDS, ""))
    # The round trip converts each integer in a float field, as storing the fleet does.
    fleet = msgspec.msgpack.decode(msgspec.msgpack.encode(Fleet((), (unlabelled,), settings)), type=Fleet)
    return hashlib.blake2b(msgspec.msgpack.encode(fleet, order="deterministic"), digest_size=16).digest()


def compute_fleet_digest(topology: Topology) -> str:
    digests = (compute_loop_digest(loop, topology.settings) for loop in topology.loops.values())
    return hashlib.sha256(b"".join(digests)).hexdigest()
