"""Keep a receiver's readings when its neighbors join and leave. See journal/changing-evidence.md.

Tables refer to a sender by its index in `Evidence.pairs`: first the current senders in the order of
`Topology.list_senders`, and then the departed ones. A departed sender's pushes and trials are still in the
stored readings, so its fitted responses stay until those readings are dropped.
"""

from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.evidence import (
    EXPLORER_DTYPE,
    LOOK_DTYPE,
    TEST_DTYPE,
    ChannelModel,
    Evidence,
    PairEvidence,
    Segment,
)
from vantra.detection.model.survey import reindex_survey
from vantra.protocol.verdicts import ReceiverState

REMOVED_INDEX = -1


def _list_referenced_senders(models: Sequence[ChannelModel]) -> set[int]:
    """Return the senders that pushed or optimized during a stored segment."""
    senders = set[int]()
    for segment in (segment for model in models for segment in model.segments):
        senders.update(np.frombuffer(segment.looks, LOOK_DTYPE)["sender"].tolist())
        senders.update(np.frombuffer(segment.explorers, EXPLORER_DTYPE)["sender"].tolist())
    return senders


def _reindex_segment(segment: Segment, new_indexes: NDArray[np.int_], sender_count: int) -> Segment:
    looks = np.frombuffer(bytearray(segment.looks), LOOK_DTYPE)
    explorers = np.frombuffer(bytearray(segment.explorers), EXPLORER_DTYPE)
    for table in (looks, explorers):
        table["sender"] = new_indexes[table["sender"]]
    looks["is_valid"] &= looks["sender"] < sender_count
    return replace(
        segment,
        looks=looks.tobytes(),
        explorers=explorers.tobytes(),
        logs=[replace(log, sender=int(new_indexes[log.sender])) for log in segment.logs],
        later_senders=[x for x in new_indexes[segment.later_senders].tolist() if x != REMOVED_INDEX],
    )


def _reindex_model(model: ChannelModel, new_indexes: NDArray[np.int_], sender_count: int) -> ChannelModel:
    tests = np.frombuffer(model.tests, TEST_DTYPE)
    tests = tests[new_indexes[tests["sender"]] != REMOVED_INDEX]
    tests["sender"] = new_indexes[tests["sender"]]
    neighbors = ((int(new_indexes[sender]), neighbor) for sender, neighbor in model.neighbors.items())
    return replace(
        model,
        tests=tests[np.argsort(tests["sender"], kind="stable")].tobytes(),
        segments=[_reindex_segment(segment, new_indexes, sender_count) for segment in model.segments],
        neighbors={sender: neighbor for sender, neighbor in neighbors if sender != REMOVED_INDEX},
        survey=reindex_survey(model.survey, new_indexes),
    )


def update_senders(evidence: Evidence, senders: Sequence[str], state: ReceiverState, rate: float) -> Evidence:
    """Return `evidence` with a pair for each of `senders`. A new one has the budget `rate`, and no tests.

    `state` is the receiver's state before the change.
    """
    pairs, current, round_id = {x.sender: x for x in evidence.pairs}, set(senders), state.last_round_id
    if [x.sender for x in evidence.pairs] == list(senders) and not any(x.has_left for x in evidence.pairs):
        return evidence
    referenced = _list_referenced_senders(evidence.channels)
    departed = []
    for index, pair in enumerate(evidence.pairs):
        if pair.sender not in current:
            if not pair.has_left:
                pair = replace(pair, left_after_round=round_id, attempt=None, former_responses=[])
            # A hold that is not analyzed yet may contain it too.
            if index in referenced or (pair.left_after_round == round_id and state.open_senders):
                departed.append(pair)
    joined_after_round = round_id if evidence.pairs else None
    new_pairs = [
        pairs[x]
        if x in pairs and not pairs[x].has_left
        else PairEvidence(x, rate, joined_after_round=joined_after_round)
        for x in senders
    ] + departed
    indexes = {pair.sender: index for index, pair in enumerate(new_pairs)}
    new_indexes = np.array([indexes.get(pair.sender, REMOVED_INDEX) for pair in evidence.pairs], int)
    models = [_reindex_model(model, new_indexes, len(senders)) for model in evidence.channels]
    return replace(evidence, channels=models, pairs=new_pairs)


def add_later_senders(model: ChannelModel, senders: Collection[int]) -> None:
    """Record that `senders` reach the channel, and have joined after its stored segments."""
    if senders:
        model.segments = [
            replace(x, later_senders=sorted({*x.later_senders, *senders})) for x in model.segments
        ]


def list_later_senders(model: ChannelModel) -> list[int]:
    return sorted({sender for segment in model.segments for sender in segment.later_senders})


def expose_earlier_segments(model: ChannelModel, pairs: Sequence[PairEvidence]) -> bool:
    """Make each later sender that may move the channel an explorer of the segments before it joined.

    A loop may have optimized long before it was declared, and must then not pass for noise. One whose logs
    show no response costs those segments nothing. Returns whether the noise model is outdated.
    """
    senders = {
        x
        for x in list_later_senders(model)
        if pairs[x].is_silent or (x in model.neighbors and model.neighbors[x].largest_size)
    }
    for index, segment in enumerate(model.segments if senders else ()):
        known = np.frombuffer(segment.explorers, EXPLORER_DTYPE)["sender"].tolist()
        added = sorted(senders.intersection(segment.later_senders).difference(known))
        model.segments[index] = replace(
            segment,
            explorers=segment.explorers
            + np.array([(x, 0.0, 0.0, False, False) for x in added], EXPLORER_DTYPE).tobytes(),
            later_senders=[x for x in segment.later_senders if x not in senders],
        )
    return bool(senders)
