"""Close pairs: build verdicts, and stop work on pairs that cannot be decided."""

import math

import numpy as np

from vantra.detection import screening
from vantra.detection.budget import transfer_unused_budget
from vantra.detection.cfar import EdgeResult
from vantra.detection.lag_model import compute_settling_seconds, get_screened_lag_seconds, is_lag_provisional
from vantra.detection.ledger import Ledger
from vantra.experiment.demand import compute_held_limit
from vantra.protocol.verdicts import ReceiverState, UndecidedReason, Verdict

MAX_EXPERIMENT_COUNT = 60
# Under a lag that is only bounded, each experiment yields less evidence.
MAX_BOUNDED_LAG_EXPERIMENT_COUNT = 120
MAX_EMPTY_COUNT = 10
MAX_FAILURE_COUNT = 8


class Decisions:
    """The pairs that one hold closes."""

    def __init__(self, ledger: Ledger, state: ReceiverState, time: float) -> None:
        self._ledger = ledger
        self._state = state
        self._time = time
        self.verdicts: list[Verdict] = []
        self.undecided: dict[str, UndecidedReason] = {}

    def add_verdict(
        self, index: int, tokens: list[int], edges: EdgeResult | None, margin: float = 0.0
    ) -> None:
        """Close the pair of test `index`: coupled with `edges`, else uncoupled with a confidence `margin`."""
        ledger = self._ledger
        sender, channel, probe, effect, error = ledger.tests[index].item()[:5]
        pair, model = ledger.evidence.pairs[sender], ledger.evidence.channels[channel]
        # While a channel's noise is measured again, its clearances stand against the earlier value.
        min_effect = float(ledger.min_effects[index])
        min_effect = model.cleared_min_effect if math.isnan(min_effect) else min_effect
        verdict = Verdict(
            pair.sender,
            ledger.loop.id,
            coupled=edges is not None,
            channel=model.configuration.id,
            probe_index=probe,
            rise=edges.rise if edges else effect,
            fall=edges.fall if edges else -effect,
            threshold=edges.threshold if edges else max(min_effect - margin, abs(effect)),
            effect=effect,
            effect_error=error,
            ruled_out_effect=0.0 if edges else abs(effect) + margin,
            baseline=model.baseline,
            amplitude=pair.amplitude,
            p_value=edges.p_value if edges else None,
            tokens=tuple(tokens),
            version=self._state.version + 1,
            sweep_id=self._state.sweep_id,
            decided_at=self._time,
            ruled_out_lag_seconds=None if edges else get_screened_lag_seconds(model),
        )
        self.verdicts.append(verdict)
        ledger.is_open[sender] = False
        pair.tokens = []

    def reopen_pairs(self, senders: list[int], channel_id: str | None = None) -> None:
        """Resume work on pairs that this sweep cleared, or found coupled through `channel_id`.

        Each verdict stands until it is replaced.
        """
        for sender in senders:
            pair = self._ledger.evidence.pairs[sender]
            verdict = next((v for v in self._state.verdicts if v.sender == pair.sender), None)
            is_closed = not self._ledger.is_open[sender] and pair.sender not in self._state.undecided
            is_replaced = any(v.sender == pair.sender for v in self.verdicts)
            if (
                is_closed
                and verdict
                and not is_replaced
                and (not verdict.coupled or verdict.channel == channel_id)
                and verdict.sweep_id == self._state.sweep_id
            ):
                self._ledger.is_open[sender] = True
                pair.tokens = list(verdict.tokens)

    def close_cleared_pairs(self) -> None:
        """Give an uncoupled verdict to each pair whose tests are all cleared, citing the weakest one."""
        ledger, tests = self._ledger, self._ledger.tests
        is_cleared = ledger.is_open.copy()
        is_provisional = np.array([is_lag_provisional(model) for model in ledger.evidence.channels], bool)
        is_cleared[tests["sender"][~tests["is_cleared"] | is_provisional[tests["channel"]]]] = False
        margins = screening.compute_boundaries(tests["look_count"], ledger.settings) * tests["error"]
        bounds = (np.abs(tests["effect"]) + margins) / ledger.min_effects
        indexes = np.flatnonzero(is_cleared[tests["sender"]])
        indexes = indexes[np.argsort(bounds[indexes], kind="stable")]
        for sender, index in dict(
            zip(tests["sender"][indexes].tolist(), indexes.tolist(), strict=True)
        ).items():
            pair = ledger.evidence.pairs[sender]
            self.add_verdict(index, pair.tokens, None, float(margins[index]))
            transfer_unused_budget(ledger.evidence, pair)

    def abandon_pair(self, sender: int, reason: UndecidedReason) -> None:
        if self._ledger.is_open[sender]:
            self._ledger.is_open[sender] = False
            self.undecided[self._ledger.evidence.pairs[sender].sender] = reason

    def abandon_exhausted_pairs(self, empty_reason: UndecidedReason) -> None:
        """Bound the effort per pair. `empty_reason` explains experiments without usable readings."""
        ledger, tests = self._ledger, self._ledger.tests
        exhausted = set(tests["sender"][tests["failure_count"] >= MAX_FAILURE_COUNT].tolist())
        for sender in np.flatnonzero(ledger.is_open).tolist():
            pair = ledger.evidence.pairs[sender]
            if pair.empty_count >= MAX_EMPTY_COUNT:
                self.abandon_pair(sender, empty_reason)
            elif sender in exhausted or self._has_reached_experiment_limit(sender):
                self.abandon_pair(sender, self._explain_exhaustion(sender))
        held_limit = compute_held_limit(ledger.topology)
        if held_limit <= len(ledger.is_open):
            # Closed pairs that are not cleared must hold during every later confirmation.
            required_counts = (ledger.mark_senders(~tests["is_cleared"]) & ~ledger.is_open).sum(axis=1)
            suspects = ledger.select_suspects()
            is_screening_done = len(suspects) == ledger.is_open.sum()
            if is_screening_done:
                required_counts = ledger.mark_senders(~tests["is_cleared"]).sum(axis=1) - 1
            for sender, index in suspects.items():
                if required_counts[tests["channel"][index]] + 2 > held_limit:
                    self.abandon_pair(sender, UndecidedReason.HELD_FRACTION)

    def _has_reached_experiment_limit(self, sender: int) -> bool:
        evidence, tests = self._ledger.evidence, self._ledger.tests
        count = evidence.pairs[sender].experiment_count
        if count < MAX_EXPERIMENT_COUNT:
            return False
        channels = tests["channel"][(tests["sender"] == sender) & ~tests["is_cleared"]]
        is_measured = all(evidence.channels[channel].is_lag_verified for channel in channels)
        return is_measured or count >= MAX_BOUNDED_LAG_EXPERIMENT_COUNT

    def _explain_exhaustion(self, sender: int) -> UndecidedReason:
        ledger, tests = self._ledger, self._ledger.tests
        channels = tests["channel"][(tests["sender"] == sender) & ~tests["is_cleared"]]
        settling = max((compute_settling_seconds(ledger.evidence.channels[c]) for c in channels), default=0.0)
        is_slow = settling + 8 * ledger.trial_seconds > ledger.loop.get_max_hold_seconds(ledger.settings) / 2
        return UndecidedReason.TOO_SLOW_FOR_CAP if is_slow else UndecidedReason.INCONCLUSIVE
