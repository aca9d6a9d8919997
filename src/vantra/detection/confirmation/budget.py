"""A receiver's false-alarm budget (P6), spent by alpha investing.

Each pair starts with `false_alarm_rate`. An attempt that debits d is tested at level d / (1 + d),
and a detection refunds the debit. On an uncoupled pair the expected payment is then at least the
probability of a false detection, so the expected number of those cannot exceed the budget.

A debit has a share of the pair's budget, and a grant in the round's plan. The receiver requests that grant
from its own pool, and owes what exceeds it. `planning.sweeps.false_alarm_pool` keeps the sum of all
receivers' pools above that of their debts. journal/false-alarm-pool.md has the whole argument.
"""

from vantra.detection.evidence import Attempt, Evidence, PairEvidence
from vantra.protocol.verdicts import FalseAlarmReport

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


def compute_pool_debit(evidence: Evidence, false_alarm_rate: float) -> float:
    """Return the most that one attempt takes from the receiver's own pool."""
    scale = min(max(len(evidence.pairs) / BOUND_PAIR_COUNT, 1.0), MAX_BOUND_SCALE)
    bound = scale * min(MAX_RATE_MULTIPLE * false_alarm_rate, MAX_POOL_DEBIT)
    return min(POOL_SHARE * evidence.false_alarm_pool, bound)


def compute_level(pair: PairEvidence, grant: float) -> float:
    """Return the level of a new attempt."""
    debit = PAIR_SHARE * pair.false_alarm_budget + grant
    return debit / (1 + debit)


def is_first_attempt(pair: PairEvidence, false_alarm_rate: float) -> bool:
    return pair.false_alarm_budget >= false_alarm_rate


def may_borrow(pair: PairEvidence, false_alarm_rate: float) -> bool:
    """Return whether the pair's next attempt is its first or its second, which may get a loan."""
    return pair.false_alarm_budget >= false_alarm_rate * (1 - PAIR_SHARE)


def _is_counted(attempt: Attempt) -> bool:
    """Return whether the attempt is among those whose failures limit the loans."""
    return attempt.is_first or attempt.loan > 0


def start_attempt(
    evidence: Evidence,
    pair: PairEvidence,
    channel: int,
    probe: int,
    sign: float,
    false_alarm_rate: float,
    grant: float,
) -> Attempt:
    """Debit the budget. The debit is saved in the same transaction as the test's result."""
    level, is_first = compute_level(pair, grant), is_first_attempt(pair, false_alarm_rate)
    pool_debit = min(compute_pool_debit(evidence, false_alarm_rate), grant)
    evidence.false_alarm_pool -= pool_debit
    evidence.false_alarm_account.debt += grant - pool_debit
    pair.false_alarm_budget *= 1 - PAIR_SHARE
    attempt = Attempt(
        channel, probe, sign, level, level, pool_debit, loan=grant - pool_debit, is_first=is_first
    )
    evidence.false_alarm_account.attempt_count += _is_counted(attempt)
    return attempt


def charge_aborted_train(
    evidence: Evidence, pair: PairEvidence, false_alarm_rate: float, grant: float
) -> None:
    """Spend the level of a train that is not tested. One with a `grant` was planned for a new attempt."""
    if pair.attempt is None or grant:
        start_attempt(evidence, pair, 0, 0, 0.0, false_alarm_rate, grant)
    pair.attempt = None


def refund_attempt(evidence: Evidence, attempt: Attempt) -> None:
    evidence.false_alarm_pool += attempt.pool_debit
    evidence.false_alarm_account.debt -= attempt.loan
    evidence.false_alarm_account.detection_count += _is_counted(attempt)


def transfer_unused_budget(evidence: Evidence, pair: PairEvidence) -> None:
    """Move a cleared pair's unused budget to the receiver's pool."""
    evidence.false_alarm_pool += TRANSFERRED_SHARE * pair.false_alarm_budget
    pair.false_alarm_budget = 0.0


def build_report(evidence: Evidence) -> FalseAlarmReport:
    account = evidence.false_alarm_account
    return FalseAlarmReport(
        evidence.false_alarm_pool - account.debt,
        account.granted,
        account.attempt_count,
        account.detection_count,
    )
