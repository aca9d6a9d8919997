"""What the map already says about a sender: the channels to measure, and who must hold for them."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.receiver import ChannelSummary
from vantra.diagnosis.directions import Direction, list_probe_directions, split_sides
from vantra.experiment.lag import FloatArray, Lag
from vantra.fleet.model import Channel, Loop
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import Moment, Tolerance
from vantra.protocol.verdicts import DAY_SECONDS, Effect, Verdict

# In tolerances. The exploration of a weaker neighbor adds less noise than its hold would cost.
MIN_HELD_NEIGHBOR_EFFECT = 3.0
# Of a level without a stated horizon. Loads repeat daily, so a level cannot count on a longer recovery.
DEFAULT_HORIZON_SECONDS = DAY_SECONDS


DatedTolerance = tuple[Tolerance, float]  # With the service time at which it was given.


def compute_harm(goal: str | None, effects: FloatArray) -> FloatArray:
    return np.abs(effects) if goal is None else effects if goal == "minimize" else -effects


def _compute_default_horizon(channel: Channel, max_hold_seconds: float) -> float:
    """A response with a declared lag moves at its first rate for at most that long."""
    declared = channel.max_lag_seconds or 0.0
    return declared if declared > max_hold_seconds / 2 else DEFAULT_HORIZON_SECONDS


class Target(NamedTuple):
    """One moment of one receiver's channel."""

    receiver: str
    channel: Channel
    moment: Moment
    summary: ChannelSummary
    trial_seconds: float
    tolerance: float
    expected_lag: Lag
    effects: tuple[Effect, ...]  # Those of the verdict.
    verdict_amplitude: float
    neighbors: tuple[str, ...]  # Other senders that move the channel.
    max_hold_seconds: float  # The lowest of the sender's, the receiver's and those of their agents.
    # Of a mean: the standard deviation that each recorded push adds to the channel's readings.
    spreads: tuple[tuple[Direction, float], ...] = ()
    horizon_seconds: float | None = None  # Only of a level, which keeps moving during a push.
    sender_count: int = 1  # `tolerance` is one of this many equal parts of the stated one.

    @property
    def goal(self) -> str | None:
        return "minimize" if self.moment == "variance" else self.channel.goal

    def compute_size(self) -> float:
        """Return the verdict's largest effect in tolerances, but at least 1."""
        return max([1.0, *(abs(effect.effect) / self.tolerance for effect in self.effects)])

    def is_declared_lag_covered(self, lag: Lag) -> bool:
        """Return whether pulses for `lag` are long enough for every response that the owner allows for."""
        return self.channel.max_lag_seconds is not None and self.channel.max_lag_seconds <= lag.total_seconds

    def convert_to_level(self) -> "Target":
        """Short pulses then measure only the immediate part of the response, and `raw_check.py` its rate."""
        horizon = _compute_default_horizon(self.channel, self.max_hold_seconds)
        return self._replace(
            horizon_seconds=self.horizon_seconds or horizon, expected_lag=Lag(0.0, self.expected_lag.delay)
        )

    def list_harmful_probes(self) -> list[int]:
        return [x.probe_index for x in self.effects if compute_harm(self.goal, np.array(x.effect)) > 0]


class Case:
    def __init__(
        self,
        sender: Loop,
        verdicts: Sequence[Verdict],
        targets: Sequence[Target],
        tolerances: Sequence[DatedTolerance] = (),
    ) -> None:
        self.sender = sender
        self.verdicts = verdicts
        self.targets = targets
        self.tolerances = tolerances  # The stated ones, which the result records.
        self.probes = list_probe_directions(sender)
        # No push goes to a side that the loop's probes leave out.
        self.sides: list[Direction] = sorted({side for probe in self.probes for side in split_sides(probe)})


def list_targets(
    topology: Topology,
    verdict: Verdict,
    couplings: Mapping[str, Verdict],
    summaries: Mapping[str, ChannelSummary],
    tolerances: Sequence[Tolerance],
    sender_counts: Mapping[str, int] | None = None,
) -> list[Target]:
    """`couplings`, by sender, and `summaries` and `sender_counts`, by channel, are the receiver's."""
    receiver, targets = topology.loops[verdict.receiver], []
    trial_seconds = receiver.get_trial_seconds(topology.settings)
    loops = topology.loops[verdict.sender], receiver
    max_hold_seconds = min(loop.get_max_hold_seconds(topology.settings) for loop in loops)
    stated_tolerances = {(x.receiver, x.channel): x for x in tolerances}
    for channel in receiver.channels:
        if not (summary := summaries.get(channel.id)) or not _reaches_channel(topology, verdict, channel):
            continue
        stated = stated_tolerances.get((receiver.id, channel.id)) or stated_tolerances.get((None, channel.id))
        tolerance, horizon = (stated.harm, stated.horizon_seconds) if stated else (summary.min_effect, None)
        sender_count = sender_counts[channel.id] if stated and sender_counts else 1
        tolerance /= sender_count
        neighbors = tuple(
            sender
            for sender, other in couplings.items()
            if sender != verdict.sender
            and _reaches_channel(topology, other, channel)
            and _may_exceed(other, channel, MIN_HELD_NEIGHBOR_EFFECT * tolerance)
        )
        moments: dict[Moment, list[Effect]] = {}
        if tolerance < summary.min_effect or horizon:  # The verdict does not rule out harm.
            moments["mean"] = []
        for effect in verdict.list_effects():
            if (
                effect.channel == channel.id
                and effect.probe_index < topology.loops[verdict.sender].probe_count
            ):
                moments.setdefault(effect.moment, []).append(effect)
        if (
            "variance" in moments
        ):  # The added noise may hide a harm of the mean, which a smaller push has too.
            moments.setdefault("mean", [])
        if (
            channel.kind == "level"
            or summary.is_counter
            or any(x.horizon_seconds for x in moments.get("mean", ()))
        ):
            horizon = horizon or _compute_default_horizon(channel, max_hold_seconds)
        targets += [
            Target(
                receiver.id,
                channel,
                moment,
                summary,
                trial_seconds,
                tolerance,
                _estimate_lag(summary.own_lag, effects),
                tuple(effects),
                verdict.amplitude,
                neighbors,
                max_hold_seconds,
                horizon_seconds=horizon if moment == "mean" else None,
                sender_count=sender_count,
            )
            for moment, effects in moments.items()
        ]
    return targets


def _reaches_channel(topology: Topology, verdict: Verdict, channel: Channel) -> bool:
    sender = topology.loops.get(verdict.sender)
    resources = topology.loops[verdict.receiver].get_channel_resources(channel)
    return sender is not None and not set(resources).isdisjoint(sender.resources)


def _may_exceed(verdict: Verdict, channel: Channel, size: float) -> bool:
    """A verdict of format 1 says nothing about the channels other than its own."""
    sizes = [abs(effect.effect) for effect in verdict.list_effects() if effect.channel == channel.id]
    return max(sizes) > size if sizes else not verdict.effects


def _estimate_lag(own_lag: Lag, effects: Sequence[Effect]) -> Lag:
    largest = max(effects, key=lambda effect: abs(effect.effect), default=None)
    if largest is None or largest.lag_seconds is None:
        return own_lag
    delay = min(own_lag.delay, largest.lag_seconds)
    return Lag(largest.lag_seconds - delay, delay)
