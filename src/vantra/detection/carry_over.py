"""Which unfinished pairs a sweep takes over from earlier ones, and which of those keep their evidence."""

import math

from vantra.detection.evidence import Evidence
from vantra.protocol.reasons import UNFINISHED_REASONS
from vantra.protocol.verdicts import DAY_SECONDS, ReceiverState

# Three weeks, less the day by which the starts of scheduled sweeps vary.
MAX_EVIDENCE_AGE_SECONDS = 20 * DAY_SECONDS


def list_unfinished_pairs(state: ReceiverState, evidence: Evidence) -> dict[str, float]:
    """Return, by sender, when the first of the sweeps behind the pair's evidence began."""
    return {
        sender: evidence.carried_since.get(sender, evidence.opened_at)
        for sender, reason in state.undecided.items()
        if reason in UNFINISHED_REASONS
    }


def select_usable_pairs(
    state: ReceiverState, evidence: Evidence, unfinished: dict[str, float], time: float
) -> dict[str, float]:
    """Return those of `unfinished` from whose evidence a sweep that begins at `time` may continue."""
    decided_at = {verdict.sender: verdict.decided_at for verdict in state.verdicts}
    # A new sweep tries a larger amplitude again, at which smaller pushes clear nothing.
    measured = {pair.sender for pair in evidence.pairs if pair.tokens and pair.amplitude == 1}
    return {
        sender: start
        for sender, start in unfinished.items()
        if sender in measured
        and time - start < MAX_EVIDENCE_AGE_SECONDS
        and decided_at.get(sender, -math.inf) <= start
    }
