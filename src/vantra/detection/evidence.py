"""The stored form of a receiver's pooled evidence: `ReceiverState.evidence`."""

import math
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import Lag
from vantra.fleet.model import Channel

# One test per sender, channel and probe, sorted by sender.
TEST_DTYPE = np.dtype(
    [
        ("sender", "<u2"),
        ("channel", "<u2"),
        ("probe", "<u2"),
        ("effect", "<f4"),  # Pooled estimate, in the channel's unit.
        ("error", "<f4"),  # Its standard error; infinite without evidence.
        ("look_error", "<f4"),  # `error` at the last comparison with the clearing boundary.
        ("look_count", "u1"),  # See `screening.LOOK_STEP`.
        ("failure_count", "u1"),  # Failed confirmations.
        ("is_cleared", "?"),
        ("was_coupled", "?"),  # By the pair's previous verdict, or suspected before the lag was bounded.
    ]
)
Tests = NDArray[Any]
INITIAL_LAG_ERROR = 0.12
MIN_DEFAULT_BOUND_SECONDS = 120.0


class NoiseModel(msgspec.Struct, array_like=True):
    log_likelihoods: list[float] = []  # By noise shape, including the prior.
    unit_variance: float = 0.0  # The squared noise unit; 0 until it is calibrated.
    unit_lower_bound: float = 0.0
    # Half the mean squared change between trials, per block of trials, as float32 values.
    block_variances: bytes = b""
    # Pairs of consecutive changes, and the sum of their correlations. White noise has -0.5 each.
    change_pair_count: int = 0
    change_correlation_sum: float = 0.0


class QuantizerCounts(msgspec.Struct, array_like=True):
    """What a quantized sensor has shown in this sweep."""

    reading_count: int = 0
    repeat_count: int = 0  # Readings that equal the previous one.
    change_count: int = 0  # Changes that only noise can have caused.
    swing_count: int = 0  # Quick reversals across two quanta or more among those.
    is_often_stuck: bool = False


class ChannelModel(msgspec.Struct, array_like=True):
    configuration: Channel
    noise: NoiseModel = msgspec.field(default_factory=NoiseModel)
    measured_lag: Lag | None = None
    is_delay_known: bool = False
    lag_error: float = INITIAL_LAG_ERROR  # Relative standard error of the time constant.
    quantum: float = 0.0  # 0 if the sensor is not known to be quantized.
    is_dithered: bool = False
    baseline: float = 0.0
    baseline_count: int = 0  # Holds whose baseline differed from the previous hold's.
    stalled_hold_count: int = 0  # Consecutive holds that screened no sender for the first time.
    is_noise_provisional: bool = False  # It was measured while an unscreened neighbor optimized.
    cleared_min_effect: float = 0.0  # The largest `min_effect` against which a test was cleared.
    has_own_response: bool = True  # False if the loop's parameters do not move the channel.
    # The range of the coupling lags that the pooled evidence assumed.
    min_lag_seconds: float = math.inf
    max_lag_seconds: float = 0.0
    is_lag_verified: bool = False  # An own pulse has shown that `measured_lag` is the loop's.
    neighbor_lag: Lag | None = None  # Fitted to a neighbor's effect, if the coupling lag is only a bound.
    is_bound_infeasible: bool = False  # Drift or the hold cap hides an effect at the bound on the lag.
    # Holds in which a push's effect did not have the own lag, by "sender/probe".
    lag_mismatch_counts: dict[str, int] = {}
    is_continuous: bool = False  # Some hold's readings lay on no lattice.
    quantizer: QuantizerCounts = msgspec.field(default_factory=QuantizerCounts)
    observed_lag_bound: float | None = None  # Set once such a mismatch has repeated.
    lacks_quiet_hold: bool = False  # `max_held_fraction` kept the neighbors from holding all at once.
    default_lag_bound: float = MIN_DEFAULT_BOUND_SECONDS  # Applies without an own response or a declared one.
    bound_retry_count: int = 0  # Returns to the bound after it seemed infeasible.
    has_strong_neighbor: bool = False  # Only tracked if the channel lags.
    unheld_variance: float = 0.0  # The part of the squared noise unit that weakly coupled neighbors add.
    # Without a time constant, the delays that fit all own pulses, because no reading fell in between.
    delay_range: tuple[float, float] | None = None

    def invalidate_evidence(self) -> None:
        """Have the channel's tests restarted, as after an increase of its lag."""
        self.min_lag_seconds = -math.inf


class Attempt(msgspec.Struct, array_like=True):
    """A confirmation whose false-alarm level is debited and whose trains span several holds."""

    channel: int
    probe: int
    sign: float
    level: float  # For the next train, given the earlier ones.
    initial_level: float
    pool_debit: float
    tokens: list[int] = []


class PairEvidence(msgspec.Struct, array_like=True):
    sender: str
    false_alarm_budget: float
    amplitude: float = 1.0
    tokens: list[int] = []
    experiment_count: int = 0
    empty_count: int = 0  # Consecutive experiments in which an open test got no usable reading.
    attempt: Attempt | None = None
    exposed_channels: int = 0  # Bit mask of the channels that were measured while it explored unscreened.


class Evidence(msgspec.Struct, array_like=True):
    channels: list[ChannelModel] = []
    pairs: list[PairEvidence] = []
    tests: bytes = b""
    false_alarm_pool: float = 0.0  # Budget that cleared pairs did not use.


_decode_evidence = msgspec.msgpack.Decoder(Evidence).decode


def decode_evidence(data: bytes) -> tuple[Evidence, Tests]:
    """Return a mutable copy of the evidence and its tests."""
    evidence = _decode_evidence(data) if data else Evidence()
    return evidence, np.frombuffer(bytearray(evidence.tests), TEST_DTYPE)


def encode_evidence(evidence: Evidence, tests: Tests) -> bytes:
    return msgspec.msgpack.encode(msgspec.structs.replace(evidence, tests=tests.tobytes()))
