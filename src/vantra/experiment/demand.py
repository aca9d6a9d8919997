"""The measurements that a receiver still needs: the payload of a `ReceiverDemand`.

Need is measured in squared deflections: (the effect to exclude / its standard error) squared. They add up
over pulses. A cell is the fleet-wide `trial_seconds`.
"""

import math
import zlib
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from vantra.experiment.rule_columns import RULE_ID_DTYPE, append_rule_ids
from vantra.experiment.rule_ids import RuleId
from vantra.fleet.model import Loop
from vantra.fleet.probes import design_probes
from vantra.fleet.topology import Topology

LAYOUT_VERSION = 2
MIN_REFERENCE_COUNT = 3  # Readings before and after a pulse.
# A hold has room for these after a washout: the phases of one pulse, and trials for its rounding to cells.
MIN_PHASE_COUNT, SPARE_TRIAL_COUNT = 3, 3
# The widths of pulses and train cells.
PULSE_CELLS = np.array([1, 2, 3, 4, 5, 6, 8, 10, 13, 17, 22, 30, 42, 60, 90, 150, 300, 600])
# `sender` indexes `Topology.list_senders(receiver)`, and `channel` the receiver's channels.
REQUEST_DTYPE = np.dtype(
    [
        ("sender", "<u2"),
        ("channel", "u1"),
        ("probe", "u1"),
        ("is_first", "?"),  # No evidence exists yet.
        ("is_partial", "?"),  # The probe moves only some parameters, and need not exclude slower responses.
        ("deficit", "<f2"),  # Screening: the squared deflection to add, for an effect of `min_effect`.
        ("cell_count", "u1"),  # Of a train; 0 requests screening.
        ("min_cell_count", "u1"),  # If the cells are wider than requested. Screening: the least pulse count.
        ("width_cells", "<u2"),
        ("lag_cells", "<u2"),  # Of the response to the train, or the longest delay to screen for.
        ("rule_id", RULE_ID_DTYPE),  # The `RuleId` that requests it.
    ]
)
CHANNEL_DTYPE = np.dtype(
    [
        ("settling_seconds", "<f4"),
        ("lag_seconds", "<f4"),
        ("period_seconds", "<f4"),  # Between readings.
        ("max_delay_seconds", "<f4"),  # Of the responses to exclude.
        ("projected_seconds", "<f4"),  # The receiver's hold time that all open tests still need.
        # The squared deflection that a pulse adds: in a first look, a retest and a partial probe; as the
        # first and as a repeated pulse; by width.
        ("gains", "<f2", (3, 2, len(PULSE_CELLS))),
    ]
)
NEIGHBOR_DTYPE = np.dtype(
    [
        ("sender", "<u2"),
        ("channel", "u1"),
        ("is_required", "?"),  # It could relay a push, and must hold during a train.
        ("is_noisy", "?"),  # It should hold while the channel is measured.
        ("is_covariate", "?"),  # Its trials are subtracted whenever it does not hold.
        ("is_surveyed", "?"),  # Its trials are examined if it optimizes during most of a hold.
    ]
)


class LagPolicy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The lags that screening excludes on the resources of one kind."""

    # Whether neighbors may be slower than a channel's own loop. Until that is known, pulses are sized
    # as if they were not, and verdicts wait as if they were.
    are_neighbors_slower: bool | None = None
    has_long_delays: bool = False


class LagReport(msgspec.Struct, array_like=True, gc=False):
    """What one receiver's couplings through the resources of one kind have shown."""

    policy: LagPolicy  # The one in force at the receiver.
    lagged_count: int = 0  # Channels with an own lag.
    unmeasured_count: int = 0  # Measured channels whose lag no own push has shown.
    pending_count: int = 0  # Tests of those channels that may yet show a neighbor's lag.
    suspected_slower_count: int = 0
    suspected_not_slower_count: int = 0
    slower_count: int = 0  # Confirmed couplings, as are the next two.
    not_slower_count: int = 0
    delayed_count: int = 0


class DemandPayload(msgspec.Struct, frozen=True, array_like=True, gc=False):
    layout_checksum: int
    requests: bytes
    channels: bytes
    neighbors: bytes  # Sorted by channel.
    lag_reports: dict[str, LagReport] = msgspec.field(default_factory=dict)  # By resource kind.
    is_compressed: bool = False  # Of `requests` and `neighbors`. Only in the encoded form.
    # Channels on which many senders are still screened. They must hold for its trains, which therefore wait.
    unscreened_channels: tuple[int, ...] = ()
    # A sender, whether its train or its screening is meant, and for how long it and the receiver hold first.
    washouts: tuple[tuple[int, bool, float], ...] = ()
    exposed_trains: tuple[int, ...] = ()  # Senders for whose trains only the required neighbors hold.
    # A suspect's sender, the false-alarm budget for which its train is sized, and whether it may get more.
    grants: tuple[tuple[int, float, bool], ...] = ()
    has_rule_ids: bool = False  # Whether the stored `requests` have their last column. Encoding sets it.
    paired_trains: tuple[int, ...] = ()  # Senders whose trains should alternate between `PAIRED_PROBES`.
    # A suspect's sender whose bystanders may align their trials, the nats that each cell of such a train
    # yields, and its level without a loan.
    aligned_trains: tuple[tuple[int, float, float], ...] = ()
    # A suspect's sender whose train a slot can replace, its effect over `min_effect`, and its level.
    slot_requests: tuple[tuple[int, float, float], ...] = ()
    returning_suspects: tuple[int, ...] = ()  # Senders whose suspected response an earlier verdict lists.
    # A sender for whose screening washout the receiver holds only at the end, and for how many seconds.
    washout_references: tuple[tuple[int, float], ...] = ()
    # A sender, and the seconds of a washout that should precede or follow the first looks at its full probes.
    first_washouts: tuple[tuple[int, float], ...] = ()


_PAYLOAD_DECODER = msgspec.msgpack.Decoder(DemandPayload)


def encode_payload(payload: DemandPayload) -> bytes:
    requests, neighbors = zlib.compress(payload.requests, 1), zlib.compress(payload.neighbors, 1)
    return msgspec.msgpack.encode(
        replace(payload, requests=requests, neighbors=neighbors, is_compressed=True, has_rule_ids=True)
    )


def decode_payload(data: bytes) -> DemandPayload:
    payload = _PAYLOAD_DECODER.decode(data)
    requests, neighbors = payload.requests, payload.neighbors
    if payload.is_compressed:
        requests, neighbors = zlib.decompress(requests), zlib.decompress(neighbors)
    # Rows of another size have another layout, whose checksum makes the planner ignore the payload.
    if not payload.has_rule_ids and not len(requests) % (REQUEST_DTYPE.itemsize - 1):
        rows = append_rule_ids(requests, REQUEST_DTYPE)
        causes = [RuleId.CONFIRMATION, RuleId.FIRST_LOOK]
        rows["rule_id"] = np.select([rows["cell_count"] > 0, rows["is_first"]], causes, RuleId.MEAN)
        requests = rows.tobytes()
    return replace(payload, requests=requests, neighbors=neighbors, is_compressed=False, has_rule_ids=True)


def compute_layout_checksum(senders: Iterable[str], channel_ids: Iterable[str]) -> int:
    """Identify a payload's layout and the lists that it indexes, so that any other payload is ignored."""
    return zlib.crc32("\n".join([*senders, "", *channel_ids]).encode(), LAYOUT_VERSION)


def compute_held_limit(topology: Topology) -> int:
    """Return how many loops `max_held_fraction` allows to hold at once."""
    loop_count = len(topology.loops) + topology.omitted_loop_count
    return math.floor(topology.settings.max_held_fraction * loop_count + 1e-9)


def compute_reference_cells(width_cells: Any, period_cells: Any) -> Any:
    """Return how long the gains assume a receiver to hold before and after pulses of `width_cells`."""
    return np.maximum(width_cells, MIN_REFERENCE_COUNT * period_cells)


def list_probe_factors(loop: Loop) -> tuple[float, ...]:
    """Return the multiple of `min_effect` that screening excludes under each of the loop's probes."""
    if loop.probes or not loop.parameters:
        return (1.0,) * len(loop.probes)
    sides = tuple((name, x.high != x.neutral, x.low != x.neutral) for name, x in loop.parameters.items())
    return design_probes(sides)[1]
