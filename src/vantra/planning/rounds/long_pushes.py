"""Defer the long pushes that precede clearances, so that one pulse serves all receivers of its sender."""

import numpy as np

from vantra.experiment.rule_ids import RuleId
from vantra.planning.rounds.demand import MAX_WAITING_LATENESS, Requests, RoundDemand


def defer_long_pushes(demand: RoundDemand, requests: Requests) -> Requests:
    """Return `requests` without the long pushes on resources with other work, unless the sweep is late."""
    is_long = requests.rule_ids == RuleId.DURATION
    if not is_long.any():
        return requests
    is_busy = np.isin(requests.resources, requests.resources[~is_long])
    is_late = (demand.lateness > MAX_WAITING_LATENESS)[requests.senders]
    return requests.select_rows(~(is_long & is_busy) | is_late)
