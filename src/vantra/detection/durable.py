"""The part of a receiver's evidence that is saved with its verdicts, and so is never lost.

It has the budgets, the suspects and what each channel has shown of its sensor, noise and lags. Without the
readings, the open tests start again from it. No budget is refunded, and started confirmations are forfeited.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.channel import VISIBLE_SCORE
from vantra.detection.evidence import (
    TEST_DTYPE,
    ChannelModel,
    Evidence,
    PairEvidence,
    decode_evidence,
    store_evidence,
)
from vantra.protocol.verdicts import ReceiverState

# Any positive `first_deflection` below every real one gives all later looks the largest margin.
SPENT_DEFLECTION = 2.0**-10


class _DurablePair(PairEvidence):
    """The washouts are most of a pair's evidence. They are kept, so they need not be decoded."""

    washouts: msgspec.Raw = msgspec.Raw(msgspec.msgpack.encode({}))  # type: ignore[assignment]


class _PartlyDecodedEvidence(Evidence):
    pairs: list[_DurablePair] = msgspec.field(default_factory=list)  # type: ignore[assignment]


_decode_partly = msgspec.msgpack.Decoder(_PartlyDecodedEvidence).decode
_decode_channels = msgspec.msgpack.Decoder(list[ChannelModel]).decode


class DurableEvidence(NamedTuple):
    budgets: bytes  # An `Evidence` without channels.
    channels: bytes


def _strip_channel(model: ChannelModel, is_decided: NDArray[np.bool_]) -> ChannelModel:
    """Drop whatever is large. `is_decided` marks the senders whose pairs have their verdicts."""
    tests = np.frombuffer(bytearray(model.tests), TEST_DTYPE)
    is_reset = ~(tests["is_suspect"] | (tests["score"] > VISIBLE_SCORE))
    for name in ("effect", "score", "deficit", "delay"):
        tests[name][is_reset] = 0.0
    tests["error"][is_reset] = math.inf
    tests["cleared"][is_reset & ~is_decided[tests["sender"]]] = 0
    # The verdict has the bounds of its cleared tests.
    tests["bound"][is_reset] = np.where(tests["cleared"][is_reset], 0.0, math.inf)
    tests["first_deflection"] = SPENT_DEFLECTION * (tests["first_deflection"] > 0)
    return replace(
        model,
        tests=tests.tobytes(),
        segments=[],
        noise=replace(model.noise, fitted_count=0),
        gains=b"",
        survey=b"",
    )


def extract_durable_evidence(state: ReceiverState) -> DurableEvidence:
    evidence = _decode_partly(state.evidence) if state.evidence else _PartlyDecodedEvidence()
    undecided = {*state.open_senders, *state.undecided}
    is_decided = np.array([pair.sender not in undecided for pair in evidence.pairs], bool)
    channels = [_strip_channel(model, is_decided) for model in evidence.channels]
    evidence.channels = []
    measured = {verdict.sender for verdict in state.verdicts if verdict.sweep_id == state.sweep_id}
    for pair in evidence.pairs:
        pair.attempt = None
        if pair.sender not in measured:  # Its verdict will rest on none of these experiments.
            pair.tokens, pair.spans, pair.push_seconds = [], [], {}
    return DurableEvidence(msgspec.msgpack.encode(evidence), msgspec.msgpack.encode(channels))


def recover_evidence(state: ReceiverState, durable: DurableEvidence) -> ReceiverState:
    """Return `state` with the evidence that remains after the loss of everything but `durable`."""
    evidence = decode_evidence(replace(state, evidence=durable.budgets, hold_evidence=()))
    evidence.channels = _decode_channels(durable.channels)
    return store_evidence(state, evidence)
