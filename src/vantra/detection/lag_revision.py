"""Revise the lag that a channel's screening assumes, and restart the tests that relied on a wrong one.

Under a bound on the lag, pulses are long, and the exploration of a coupled neighbor resembles drift that
hides them. So a channel that seems too noisy for its bound first searches for fast couplings. It then
returns to the bound with a new noise model, and the neighbors that it has found hold.
"""

import numpy as np
from numpy.typing import NDArray

from vantra.detection import noise, screening
from vantra.detection.decisions import Decisions
from vantra.detection.evidence import MIN_DEFAULT_BOUND_SECONDS, NoiseModel
from vantra.detection.lag_estimation import discard_own_lag
from vantra.detection.lag_model import (
    compute_default_bound,
    get_coupling_lag,
    get_lag_bound,
    is_lag_longer,
    is_lag_provisional,
)
from vantra.detection.ledger import Ledger
from vantra.detection.requests import estimate_hold_count
from vantra.experiment.round_index import RoundIndex
from vantra.protocol.verdicts import UndecidedReason

# Holds per test at the bound: above the first, a default bound is shortened, and then coupled neighbors
# are searched for. Above the second, the bound is infeasible.
EXPECTED_HOLD_COUNT = 3
MAX_HOLD_COUNT = 8
# A neighbor can be offline during one search for fast couplings.
MAX_BOUND_RETRY_COUNT = 2


class LagRevision:
    def __init__(self, ledger: Ledger, decisions: Decisions) -> None:
        self._ledger = ledger
        self._decisions = decisions

    def discard_outdated_evidence(self, channel: int) -> bool:
        """Restart the tests that assumed a wrong lag, and return whether there were any."""
        ledger, tests, model = self._ledger, self._ledger.tests, self._ledger.evidence.channels[channel]
        seconds = get_coupling_lag(model).effective_seconds
        if is_lag_longer(seconds, model.min_lag_seconds, ledger.trial_seconds):
            is_outdated = tests["channel"] == channel
            model.noise, model.min_lag_seconds, model.cleared_min_effect = NoiseModel(), seconds, 0.0
        elif is_lag_longer(model.max_lag_seconds, seconds, ledger.trial_seconds):
            # Effects were overstated, which makes no clearance wrong.
            is_outdated = (tests["channel"] == channel) & screening.find_suspects(tests, ledger.min_effects)
        else:
            return False
        model.max_lag_seconds = seconds
        self._decisions.reopen_pairs(self._restart_tests(channel, is_outdated), model.configuration.id)
        return bool(is_outdated.any())

    def record_measurement(self, channel: int) -> None:
        """Record the lag that a hold's fit assumed, and check that a bound on it is still feasible."""
        model = self._ledger.evidence.channels[channel]
        seconds = get_coupling_lag(model).effective_seconds
        model.min_lag_seconds = min(model.min_lag_seconds, seconds)
        model.max_lag_seconds = max(model.max_lag_seconds, seconds)
        if not get_lag_bound(model) or model.observed_lag_bound:
            return
        if (hold_count := estimate_hold_count(self._ledger, model)) <= EXPECTED_HOLD_COUNT:
            return
        model.max_lag_seconds = 0.0  # An estimate under a bound also holds for shorter lags.
        if model.default_lag_bound > MIN_DEFAULT_BOUND_SECONDS:
            model.default_lag_bound = MIN_DEFAULT_BOUND_SECONDS
        elif not model.bound_retry_count:
            model.is_bound_infeasible = True
        elif hold_count > MAX_HOLD_COUNT:
            is_noise_final = noise.count_blocks(model.noise) == noise.MAX_BLOCK_COUNT
            model.is_bound_infeasible = is_noise_final or model.bound_retry_count < MAX_BOUND_RETRY_COUNT

    def retry_bounds(self, round_index: RoundIndex) -> None:
        """Return to the bound where the search for fast couplings has covered every sender that can hold."""
        ledger, tests = self._ledger, self._ledger.tests
        for channel, model in enumerate(ledger.evidence.channels):
            if not model.is_bound_infeasible or model.bound_retry_count >= MAX_BOUND_RETRY_COUNT:
                continue
            is_open = (tests["channel"] == channel) & ledger.is_open[tests["sender"]]
            is_screened = tests["is_cleared"] | screening.find_suspects(tests, ledger.min_effects)
            senders = tests["sender"][is_open & ~is_screened].tolist()
            if not any(ledger.evidence.pairs[sender].sender in round_index.holds for sender in senders):
                model.is_bound_infeasible, model.noise = False, NoiseModel()
                model.bound_retry_count += 1
                model.default_lag_bound = compute_default_bound(ledger.loop, ledger.settings)
                model.min_lag_seconds = model.max_lag_seconds = get_coupling_lag(model).effective_seconds
                self._restart_tests(channel, is_open)
                ledger.update_min_effects()

    def bound_provisional_lags(self) -> None:
        """Stop waiting for an own pulse that would measure the lags, as the loop may never push."""
        tests = self._ledger.tests
        for channel, model in enumerate(self._ledger.evidence.channels):
            if model.is_bound_infeasible:
                for sender in tests["sender"][tests["channel"] == channel].tolist():
                    self._decisions.abandon_pair(sender, UndecidedReason.UNKNOWN_LAG)
            elif is_lag_provisional(model):
                discard_own_lag(model)
                self.discard_outdated_evidence(channel)
        self._decisions.close_cleared_pairs()

    def _restart_tests(self, channel: int, selection: NDArray[np.bool_]) -> list[int]:
        """Discard the selected evidence and return its sender indexes. Budgets and effort counts remain."""
        ledger, tests = self._ledger, self._ledger.tests
        if get_lag_bound(ledger.evidence.channels[channel]):  # Suspects hold until they are screened again.
            tests["was_coupled"] |= selection & screening.find_suspects(tests, ledger.min_effects)
        return screening.restart_tests(tests, selection)
