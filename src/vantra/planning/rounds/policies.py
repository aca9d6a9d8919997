"""Decide, for each kind of resource, which lags screening excludes, from the couplings found so far."""

from collections import defaultdict
from collections.abc import Collection, Sequence

from vantra.experiment.demand import LagPolicy, LagReport, decode_payload
from vantra.protocol.verdicts import ReceiverDemand

# The own lag is enough while, by Laplace's rule of succession, at most this share of neighbors is slower.
# Screening at the own lag misses about a third of the marginal couplings at twice that lag.
MAX_SLOWER_SHARE = 0.1

# Each component's confirmed couplings, by resource kind and one of its receivers.
LagTotals = dict[str, dict[str, LagReport]]


def _decide_policy(reports: list[LagReport], is_final: bool, is_complete: bool) -> LagPolicy:
    """Unless `is_complete`, the `reports` of other components may be missing."""
    slower, not_slower = sum(x.slower_count for x in reports), sum(x.not_slower_count for x in reports)
    suspected = sum(x.suspected_slower_count for x in reports)
    current = {x.policy.are_neighbors_slower for x in reports if x.lagged_count}
    share = (slower + 1) / (slower + not_slower + 2)
    answer: bool | None = True
    if share <= MAX_SLOWER_SHARE * (1 + (False in current and True not in current)):  # With hysteresis.
        answer = False
    elif current <= {None} and not is_final:
        # It stays unknown while the couplings that would show otherwise may still be confirmed.
        is_likely = suspected + slower <= 2 + sum(x.suspected_not_slower_count for x in reports) + not_slower
        has_enough_channels = sum(x.lagged_count for x in reports) >= 3 / MAX_SLOWER_SHARE
        answer = None if is_likely and has_enough_channels and any(x.pending_count for x in reports) else True
    # Long delays are screened for as long as a coupling has one, so a fit that is corrected costs little.
    had_long_delays = not is_complete and any(x.policy.has_long_delays for x in reports)
    return LagPolicy(answer, had_long_delays or any(x.delayed_count for x in reports))


def sum_couplings(reports: Collection[LagReport]) -> LagReport:
    total = LagReport(LagPolicy())
    for name in ("slower_count", "not_slower_count", "delayed_count"):
        setattr(total, name, sum(getattr(report, name) for report in reports))
    return total


def update_policies(
    demands: Sequence[ReceiverDemand], is_final: bool, totals: LagTotals
) -> dict[str, dict[str, LagPolicy]]:
    """Return the new policies of each receiver of a component, by resource kind.

    `demands` include the finished receivers. If `is_final`, no further coupling is awaited. The components
    share `totals`, in which this replaces the component's entries.
    """
    reports: dict[str, dict[str, LagReport]] = defaultdict(dict)
    for demand in demands:
        for kind, report in decode_payload(demand.payload).lag_reports.items() if demand.payload else ():
            reports[kind][demand.receiver] = report
    # A retest leaves the receivers outside its scope as they are.
    sweep_id = max((demand.sweep_id for demand in demands), default=0)
    outdated = {demand.receiver for demand in demands if demand.sweep_id != sweep_id}
    changes: dict[str, dict[str, LagPolicy]] = defaultdict(dict)
    for kind, by_receiver in reports.items():
        components = totals.setdefault(kind, {})
        # All components report when a leader starts, so they have done so by the second call for any of them.
        known_receivers = by_receiver.keys() & list(components)
        for receiver in known_receivers:
            del components[receiver]
        policy = _decide_policy(
            [*by_receiver.values(), *list(components.values())], is_final, bool(known_receivers)
        )
        components[min(by_receiver)] = sum_couplings(by_receiver.values())
        for receiver, report in by_receiver.items():
            is_relevant = report.lagged_count or policy.has_long_delays != report.policy.has_long_delays
            if (is_relevant and policy != report.policy) or (is_final and report.unmeasured_count):
                changes[receiver][kind] = policy
    return {receiver: policies for receiver, policies in changes.items() if receiver not in outdated}
