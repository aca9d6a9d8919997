"""A receiver's false-alarm budget (P6), spent by alpha investing.

Each pair starts with `false_alarm_rate`. An attempt that debits d is tested at level d / (1 + d),
and a detection refunds the debit. On an uncoupled pair the expected payment is then at least the
probability of a false detection, so the expected number of those cannot exceed the budget.
"""

from vantra.detection.evidence import Attempt, Evidence, PairEvidence

PAIR_SHARE = 0.4
POOL_SHARE = 0.7
# Some cleared pairs have a coupling below `min_effect`, and so contribute no budget.
TRANSFERRED_SHARE = 0.9
# Bound on one debit from the pool, as a multiple of `false_alarm_rate` and absolutely.
MAX_RATE_MULTIPLE = 40
MAX_POOL_DEBIT = 0.05
# With more pairs, the pool and that bound grow in proportion, up to `MAX_BOUND_SCALE` times.
BOUND_PAIR_COUNT = 70
MAX_BOUND_SCALE = 7.0


def _compute_pool_debit(evidence: Evidence, false_alarm_rate: float) -> float:
    scale = min(max(len(evidence.pairs) / BOUND_PAIR_COUNT, 1.0), MAX_BOUND_SCALE)
    bound = scale * min(MAX_RATE_MULTIPLE * false_alarm_rate, MAX_POOL_DEBIT)
    return min(POOL_SHARE * evidence.false_alarm_pool, bound)


def compute_next_level(evidence: Evidence, pair: PairEvidence, false_alarm_rate: float) -> float:
    """Return the level at which the pair's next train would be tested."""
    if pair.attempt:
        return pair.attempt.level
    debit = PAIR_SHARE * pair.false_alarm_budget + _compute_pool_debit(evidence, false_alarm_rate)
    return debit / (1 + debit)


def _debit_budget(evidence: Evidence, pair: PairEvidence, false_alarm_rate: float) -> float:
    """Debit the pair and the pool for one attempt, and return the pool's part."""
    pool_debit = _compute_pool_debit(evidence, false_alarm_rate)
    evidence.false_alarm_pool -= pool_debit
    pair.false_alarm_budget *= 1 - PAIR_SHARE
    return pool_debit


def start_attempt(
    evidence: Evidence, pair: PairEvidence, channel: int, probe: int, sign: float, false_alarm_rate: float
) -> Attempt:
    """Debit the budget. The debit is saved in the same transaction as the test's result."""
    level = compute_next_level(evidence, pair, false_alarm_rate)
    return Attempt(channel, probe, sign, level, level, _debit_budget(evidence, pair, false_alarm_rate))


def charge_aborted_train(evidence: Evidence, pair: PairEvidence, false_alarm_rate: float) -> None:
    """Spend the level of a train that is not tested."""
    if pair.attempt is None:
        _debit_budget(evidence, pair, false_alarm_rate)
    pair.attempt = None


def refund_attempt(evidence: Evidence, attempt: Attempt) -> None:
    evidence.false_alarm_pool += attempt.pool_debit


def transfer_unused_budget(evidence: Evidence, pair: PairEvidence) -> None:
    """Move a cleared pair's unused budget to the receiver's pool."""
    evidence.false_alarm_pool += TRANSFERRED_SHARE * pair.false_alarm_budget
    pair.false_alarm_budget = 0.0
