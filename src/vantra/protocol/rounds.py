"""Plans. Times are service time: plant seconds on the clock that the coordinators share."""

import msgspec


class Pulse(msgspec.Struct, frozen=True, array_like=True):
    """The sender starts to move to the probe at `start`, and back to neutral at `end`."""

    start: float
    end: float
    probe_index: int


class TrainDesign(msgspec.Struct, frozen=True, array_like=True):
    """The distribution of a confirmation's pulses: a uniformly random half of the cells are pushed."""

    start: float
    cell_seconds: float
    cell_count: int
    probe_index: int

    @property
    def end(self) -> float:
        return self.start + self.cell_count * self.cell_seconds


class Experiment(msgspec.Struct, frozen=True, array_like=True):
    """One sender under one token. Its pulses are ordered, with neutral phases around each.

    The next experiment on one of the sender's locks starts at least one fleet-wide
    `trial_seconds` after this one ends. Release and the next acquire must fit in that gap.
    """

    id: str  # "<round id>-<index>"
    sender: str
    pulses: tuple[Pulse, ...]
    amplitude: float = 1.0
    train: TrainDesign | None = None  # None for a screening experiment.
    # With `max_concurrent_pushes`, the index below that limit which the lease also locks.
    concurrency_index: int | None = None

    @property
    def start(self) -> float:
        return self.pulses[0].start

    @property
    def end(self) -> float:
        return self.pulses[-1].end

    @property
    def lease_start(self) -> float:
        """A train's lease spans all of its cells, or faults would spare the compact schedules (P6)."""
        return self.train.start if self.train else self.start

    @property
    def lease_end(self) -> float:
        return self.train.end if self.train else self.end


class Hold(msgspec.Struct, frozen=True, array_like=True):
    """A loop is at neutral, apart from its own pulses, from `start` to `end`.

    The agent takes over at the tuner's first trial boundary from `start - trial_seconds` on
    (earlier by the loop's ramp and dwell time, if any), and reads every channel at
    `start + (k + 0.5) * trial_seconds`. The planner leaves room for this in caps and rests.
    """

    loop: str
    start: float
    end: float
    # Experiments whose trains this loop tests for a coupled verdict, fixed before the draw.
    confirmations: tuple[str, ...] = ()
    # Loops whose reported holds the detector needs for those tests.
    required_loops: tuple[str, ...] = ()
    # Neighbors whose `TrialLog` over this hold the detector subtracts or tests.
    covariate_loops: tuple[str, ...] = ()
    # Neighbors that could not be held, because they are offline or excluded.
    unavailable_loops: tuple[str, ...] = ()


class RoundPlan(msgspec.Struct, frozen=True):
    """A timed plan with at most one hold per loop. Round ids increase across sweeps."""

    id: int
    sweep_id: int
    start: float
    end: float
    holds: tuple[Hold, ...]
    experiments: tuple[Experiment, ...]
