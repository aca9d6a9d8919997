"""Which suspects a slot of an interleaved pass can confirm, and what a slot without a test costs (P6).

A lease spans only its own slot, so whether it completes can depend on the draw. Such a slot spends its level.
Only a failure that precedes the push, and that prevents the test in every slot, costs nothing.
"""

from enum import Enum, auto

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Neighbor
from vantra.detection.readings.phases import MIN_PHASE_TRIALS, HoldContext
from vantra.protocol.records import LeaseState, Observation, VoidReason
from vantra.protocol.rounds import Experiment, SlotDesign

# With more of its readings missing, a channel would lose too many pulses that have only one.
MAX_MISSING_FRACTION = 0.05


class SlotStatus(Enum):
    TESTABLE = auto()  # If it is not tested after all, it is `FORFEITED`.
    VOID = auto()  # Nothing is tested or spent.
    FORFEITED = auto()  # Its level is spent without a test.


def can_use_slot(channel: ChannelState, test: int) -> bool:
    """Return whether one pulse between other senders' pulses is likely to show the response of `test`."""
    row, sensor = channel.tests[test], channel.model.sensor
    neighbor = channel.model.neighbors.get(int(row["sender"]), Neighbor())
    has_own_model = neighbor.lag or neighbor.shapes or neighbor.spreads or neighbor.raw_responses
    is_irregular = sensor.is_coarse or sensor.is_often_stuck or sensor.isolated_values or sensor.has_dead_band
    min_reading_count = (1 - MAX_MISSING_FRACTION) * sensor.sampled_seconds / channel.period_seconds
    return not (
        has_own_model
        or is_irregular
        or channel.is_misdescribed(int(row["sender"]))
        or sensor.reading_count < min_reading_count
        or row["is_variance"]
        or row["failure_count"]
        or row["width_seconds"]
    )


def classify_slot(
    experiment: Experiment, design: SlotDesign, observation: Observation, context: HoldContext
) -> SlotStatus:
    """Return the status of the slot of `experiment`, which is among the confirmations of `observation`."""
    index = context.round_index
    leases = [
        lease
        for lease in context.leases
        if (other := index.experiments.get(lease.experiment_id)) and other.slots == design
    ]
    # The tested push may have contributed to a violation in a later slot, and so changed its references.
    if any(lease.void_reason is VoidReason.GUARDRAIL for lease in leases):
        return SlotStatus.FORFEITED
    senders = {lease.sender for lease in leases}.intersection(index.holds[observation.loop].required_loops)
    holds = [(observation.start, observation.end), *map(context.reported_holds.get, senders)]
    margin = MIN_PHASE_TRIALS * index.topology.settings.trial_seconds
    if any(x and (x[0] > design.start - margin or x[1] < experiment.start - margin) for x in holds):
        return SlotStatus.VOID
    # The push may have made a loop leave, which then only the last slots would escape.
    if not all(x and design.end + margin <= x[1] for x in holds):
        return SlotStatus.FORFEITED
    # A lease that is still open at the next slot would change what happens there.
    next_start = experiment.start + design.slot_seconds
    is_released = any(
        x.experiment_id == experiment.id
        and x.state is LeaseState.COMPLETED
        and (x.closed_at or 0) < next_start
        for x in leases
    )
    return SlotStatus.TESTABLE if is_released else SlotStatus.FORFEITED
