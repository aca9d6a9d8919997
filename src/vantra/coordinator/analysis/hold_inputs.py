"""An observation with all that the detector needs around it, as bytes that any process can analyse.

They have only the receiver's neighborhood and its part of the round, so their size and cost do not depend on
the fleet's, and the process that analyses them needs neither the fleet nor the round.
"""

import zlib
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from vantra.coordinator.analysis.packed_observation import PackedObservation
from vantra.coordinator.analysis.trial_logs import EncodedTrialLogs
from vantra.detection.analysis import HoldContext
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Fleet
from vantra.fleet.topology import ProbeChange, Topology, UnitChange
from vantra.protocol.records import Lease, Observation
from vantra.protocol.rounds import RoundPlan


class _Neighborhood(msgspec.Struct, array_like=True):
    fleet: Fleet
    unit_changes: Mapping[str, Sequence[UnitChange]]
    probe_changes: Mapping[str, Sequence[ProbeChange]]
    omitted_loop_count: int

    def build_topology(self) -> Topology:
        return Topology(self.fleet, self.unit_changes, self.probe_changes, self.omitted_loop_count)


class _Context(msgspec.Struct, array_like=True):
    planned: _Neighborhood
    current: _Neighborhood | None  # Of `HoldContext.topology`.
    plan: RoundPlan
    leases: Sequence[Lease]
    reported_holds: Mapping[str, tuple[float, float]]
    misaligned_loops: Mapping[str, Sequence[str]] = {}


class HoldInputs(msgspec.Struct, frozen=True, array_like=True):
    observation: bytes
    compressed_context: bytes  # Loops resemble each other, so it shrinks to about a tenth.
    trial_logs: dict[str, bytes]


_decode_context = msgspec.msgpack.Decoder(_Context).decode
_decode_observation = msgspec.msgpack.Decoder(Observation).decode


def encode_inputs(packed: PackedObservation, context: HoldContext) -> HoldInputs:
    """`context.trial_logs` must be `EncodedTrialLogs`, or empty."""
    index, current, loop_id = context.round_index, context.topology, packed.header.loop
    other_ids = set(index.holds[loop_id].unavailable_loops).difference(index.topology.list_senders(loop_id))
    planned = index.topology.select_neighborhood(loop_id, *other_ids)
    selected = _Context(
        _pack_topology(planned),
        _pack_topology(current.select_neighborhood(loop_id)) if current else None,
        _select_plan(index, loop_id, planned.loop_ids),
        context.leases,
        context.reported_holds,
        context.misaligned_loops,
    )
    logs = context.trial_logs.encoded_logs if isinstance(context.trial_logs, EncodedTrialLogs) else {}
    return HoldInputs(packed.data, zlib.compress(msgspec.msgpack.encode(selected), zlib.Z_BEST_SPEED), logs)


def decode_inputs(inputs: HoldInputs) -> tuple[Observation, HoldContext]:
    context = _decode_context(zlib.decompress(inputs.compressed_context))
    return _decode_observation(inputs.observation), HoldContext(
        RoundIndex(context.planned.build_topology(), context.plan),
        context.leases,
        context.reported_holds,
        EncodedTrialLogs(inputs.trial_logs),
        context.current.build_topology() if context.current else None,
        context.misaligned_loops,
    )


def _pack_topology(part: Topology) -> _Neighborhood:
    return _Neighborhood(part.fleet, part.unit_changes, part.probe_changes, part.omitted_loop_count)


def _select_plan(index: RoundIndex, receiver_id: str, loop_ids: Sequence[str]) -> RoundPlan:
    """The other holds lose their lists of loops, whose total size is quadratic in the neighborhood's."""
    holds = tuple(
        hold
        if loop_id == receiver_id
        else replace(hold, required_loops=(), covariate_loops=(), unavailable_loops=(), retested_senders=())
        for loop_id in loop_ids
        if (hold := index.holds.get(loop_id))
    )
    experiments = tuple(index.list_reaching_experiments(receiver_id))
    return replace(index.plan, holds=holds, experiments=experiments, planned_seconds={})
