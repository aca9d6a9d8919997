"""One channel with a known noise model, and segments whose readings a test chooses."""

import numpy as np

from tests.detection.sweeps import build_scenario
from vantra.detection.evidence import (
    EXPLORER_DTYPE,
    LOOK_DTYPE,
    PULSE_DTYPE,
    NoiseModel,
    PairEvidence,
    Segment,
)
from vantra.detection.ledger import Ledger
from vantra.detection.model.own_lag import OwnLag
from vantra.detection.receiver import open_pairs
from vantra.detection.updates.estimation import update_tests
from vantra.detection.updates.response_times import PairContext
from vantra.experiment.demand import LagPolicy
from vantra.experiment.lag import Lag
from vantra.fleet.model import Channel
from vantra.fleet.topology import Topology

TRIAL = 15.0
MIN_EFFECT = 2.0
WHITE_SPECTRUM = [1.0, 0.0, 0.0, 1.0, 0.0, 0.0, 1.0]
MANY = 10**6  # As a count of readings, it keeps an estimate from being fitted again.
NO_LAG = Lag(0.0)


def build_channel(own_lag=NO_LAG, policy=None, sender_ids="b", **fields):
    """The channel's own lag is measured, and its noise is known to be white with a unit of 1."""
    topology = Topology(build_scenario("a" + sender_ids, [], channels=(Channel("load", **fields),)).fleet)
    [channel] = Ledger(topology, open_pairs(topology, "a", None, 1)).channels
    channel.policy = policy or LagPolicy(True)
    channel.model.own_lag = OwnLag(own_lag, 0.0, is_verified=True)
    counts = dict.fromkeys(("difference_count", "fitted_count", "spectrum_count"), MANY)
    channel.model.noise = NoiseModel(WHITE_SPECTRUM, scale=1.0, unit=1.0, **counts)
    return channel


class Hold:
    """One pulse of the first probe of each sender in turn. Durations are in trials."""

    def __init__(self, width=8, reference=40, sender_count=1):
        starts = reference + 2 * width * np.arange(sender_count)
        self.edges = TRIAL * np.column_stack([starts, starts + width])
        self.times = TRIAL * (np.arange(starts[-1] + width + reference) + 0.5)

    def compute_response(self, lag=NO_LAG):
        rise, fall = lag.compute_step_responses(self.times, self.edges[0])
        return rise - fall

    def draw_noise(self, seed):
        return np.random.default_rng(seed).normal(size=len(self.times))

    def is_cleared(self, channel, values, explorers=(), has_train=False, is_confirmed=False):
        """Add a segment with `values` to `channel`, and return whether the first test is then cleared."""
        segments, senders = channel.model.segments, range(len(self.edges))
        tables = (
            self.times.astype("<f4"),
            np.broadcast_to(values, self.times.shape).astype("<f4"),
            np.array([(sender, 0, True) for sender in senders], LOOK_DTYPE),
            np.array([(sender, *self.edges[sender]) for sender in senders], PULSE_DTYPE),
        )
        explorers = np.array(list(explorers), EXPLORER_DTYPE).tobytes()
        segments.append(
            Segment(1e4 * len(segments), 100.0, *(x.tobytes() for x in tables), [0.0], explorers, [])
        )
        pairs = [
            PairEvidence(str(x), 0.0, is_confirmed=is_confirmed)
            for x in range(1 + channel.tests["sender"].max())
        ]
        update_tests(channel, set(senders), PairContext(pairs, {}, senders, senders if has_train else (), {}))
        return not channel.mark_uncleared(channel.planned_ranges)[0]
