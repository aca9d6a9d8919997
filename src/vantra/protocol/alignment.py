"""The timing of aligned trials, which the agent follows and the detector checks. Times are service time.

During an aligned train, its bystanders keep optimizing, but change their parameters only after the receivers
have read one cell, and before the next begins. Offsets are in cells, from the start of that next cell.
"""

import msgspec

# Receivers read at -0.5. A reading that may be later than this offset is not used.
EARLIEST_WRITE_OFFSET = -0.4
# A train is void if one of its edges may be earlier than this offset.
LATEST_WRITE_OFFSET = -0.05


class AlignedTrain(msgspec.Struct, frozen=True, array_like=True):
    """What a bystander learns of a train. It includes nothing of the draw."""

    experiment_id: str
    start: float
    cell_seconds: float
    cell_count: int

    @property
    def end(self) -> float:
        return self.start + self.cell_count * self.cell_seconds


class AlignmentRecord(msgspec.Struct, frozen=True, array_like=True):
    """One bystander in one round."""

    wait_seconds: float  # For which its trials waited, outside of its hold.
    # By experiment id, bounds on the offsets of all times at which the loop chose or wrote parameters. They
    # include the clock error. A train that the agent did not follow from its start to its end is missing.
    write_offsets: dict[str, tuple[float, float]]

    def is_aligned(self, experiment_id: str) -> bool:
        offsets = self.write_offsets.get(experiment_id)
        return offsets is not None and are_offsets_aligned(offsets)


def are_offsets_aligned(offsets: tuple[float, float]) -> bool:
    return EARLIEST_WRITE_OFFSET <= offsets[0] <= offsets[1] <= LATEST_WRITE_OFFSET
