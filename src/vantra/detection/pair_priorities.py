"""The order in which a receiver's open pairs are measured if not all of them fit a sweep."""

import numpy as np

from vantra.detection.carry_over import MAX_EVIDENCE_AGE_SECONDS
from vantra.detection.channel import VISIBLE_SCORE
from vantra.detection.ledger import Ledger
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS
from vantra.protocol.verdicts import EXPIRING_PRIORITY, SUSPECT_PRIORITY, UNMAPPED_PRIORITY, ReceiverState


def list_pair_priorities(ledger: Ledger, state: ReceiverState) -> tuple[int, ...]:
    """Return `ReceiverDemand.pair_priorities`."""
    evidence, indexes = ledger.evidence, ledger.sender_indexes
    priorities = np.full(len(ledger.pairs), UNMAPPED_PRIORITY)
    has_response = np.zeros(len(ledger.pairs), bool)
    for channel in ledger.channels:
        has_response |= ledger.mark_senders(
            channel, channel.tests["is_suspect"] | (channel.tests["score"] > VISIBLE_SCORE)
        )
    for verdict in state.verdicts:
        if (index := indexes.get(verdict.sender)) is not None:
            # A known coupling waits for its turn, or its weekly trains would keep other pairs off the map.
            if verdict.coupled:
                has_response[index] = False
            if verdict.sweep_id != state.sweep_id and not verdict.is_withdrawn:
                priorities[index] = verdict.sweep_id
    for sender, start in evidence.carried_since.items():
        # Otherwise the first looks at other unmapped pairs could take every sweep, and none would finish.
        is_expiring = evidence.opened_at + DEFAULT_DEADLINE_SECONDS - start >= MAX_EVIDENCE_AGE_SECONDS
        if is_expiring and priorities[indexes[sender]] == UNMAPPED_PRIORITY:
            priorities[indexes[sender]] = EXPIRING_PRIORITY
    priorities[has_response] = SUSPECT_PRIORITY
    priorities = np.where(ledger.is_open, priorities, UNMAPPED_PRIORITY)[: ledger.sender_count]
    return tuple(priorities.tolist()) if (priorities != UNMAPPED_PRIORITY).any() else ()
