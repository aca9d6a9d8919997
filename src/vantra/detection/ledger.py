"""A mutable working copy of one receiver's evidence."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.detection import screening
from vantra.detection.evidence import decode_evidence
from vantra.experiment.demand import NEIGHBOR_DTYPE
from vantra.experiment.lag import FloatArray
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ReceiverState

MAX_STALLED_SENDERS = 2
HARMFUL_SIGNS = {"minimize": 1.0, "maximize": -1.0, None: 0.0}
# After this many failed confirmations, a harmful test loses its priority over the pair's other tests.
HARMFUL_ATTEMPTS = 2


class Ledger:
    def __init__(self, topology: Topology, state: ReceiverState) -> None:
        self.topology = topology
        self.settings = topology.settings
        self.loop = topology.loops[state.receiver]
        self.trial_seconds = self.loop.get_trial_seconds(self.settings)
        self.evidence, self.tests = decode_evidence(state.evidence)
        self.sender_indexes = {pair.sender: index for index, pair in enumerate(self.evidence.pairs)}
        self.is_open = np.zeros(len(self.sender_indexes), bool)
        self.is_open[[self.sender_indexes[sender] for sender in state.open_senders]] = True
        self.update_min_effects()

    def update_min_effects(self) -> None:
        self.min_effects = screening.compute_min_effects(self.evidence, self.tests, self.settings)

    def select_suspects(self) -> dict[int, int]:
        """Return, by sender index, the one test through which an open pair is to be confirmed."""
        tests = self.tests
        indexes = np.flatnonzero(
            screening.find_suspects(tests, self.min_effects) & self.is_open[tests["sender"]]
        )
        suspects = tests[indexes]
        scores = np.abs(suspects["effect"]) / suspects["error"] / (1.0 + suspects["failure_count"])
        # A sender's receivers share one train if they agree on the probe, so the first is preferred.
        scores *= np.where(suspects["probe"] == 0, 1.5, 1.0)
        # A verdict names one push, and a monotonic coupling helps at one extreme and harms at the other.
        signs = np.array([HARMFUL_SIGNS[model.configuration.goal] for model in self.evidence.channels])
        harms = signs[suspects["channel"]] * suspects["effect"]
        is_small = harms + suspects["error"] < self.min_effects[indexes]  # False while it is NaN.
        is_harmful = (harms > 0) & ~is_small & (suspects["failure_count"] < HARMFUL_ATTEMPTS)
        attempts = (self.evidence.pairs[sender].attempt for sender in suspects["sender"].tolist())
        keys = suspects[["channel", "probe"]].tolist()
        is_started = [bool(x and (x.channel, x.probe) == key) for x, key in zip(attempts, keys, strict=True)]
        order = np.lexsort((scores, is_harmful, is_started))
        return dict(zip(suspects["sender"][order].tolist(), indexes[order].tolist(), strict=True))

    def compute_neighbor_effects(self) -> FloatArray:
        """Return the size of each suspected or confirmed effect, by channel and sender; else 0."""
        is_restarted = self.tests["was_coupled"] & np.isinf(self.tests["error"])
        suspects = self.tests[is_restarted | screening.find_suspects(self.tests, self.min_effects)]
        effects = np.zeros((len(self.evidence.channels), len(self.is_open)))
        np.maximum.at(effects, (suspects["channel"], suspects["sender"]), np.abs(suspects["effect"]))
        return effects

    def mark_senders(self, selection: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return, by channel and sender, whether `selection` contains one of their tests."""
        marks = np.zeros((len(self.evidence.channels), len(self.is_open)), bool)
        marks[self.tests["channel"][selection], self.tests["sender"][selection]] = True
        return marks

    def list_neighbors(self) -> NDArray[Any]:
        """Return the senders that are not cleared on a channel, and so could relay a push to it."""
        channels, senders = np.nonzero(self.mark_senders(~self.tests["is_cleared"]))
        neighbors = np.zeros(len(senders), NEIGHBOR_DTYPE)
        neighbors["channel"], neighbors["sender"] = channels, senders
        tests = self.tests
        # A sender that stays unscreened while the others are retested may be what disturbs them.
        is_stalled = np.array([model.stalled_hold_count > 1 for model in self.evidence.channels])
        if self.settings.max_held_fraction == 1:  # Otherwise the limit bounds how many of them hold.
            is_unknown = self.mark_senders(np.isinf(tests["error"]))
            is_unknown &= ~self.mark_senders(tests["was_coupled"])
            is_stalled &= is_unknown.sum(axis=1) <= MAX_STALLED_SENDERS
        # So may any unscreened sender on a channel that has shown a strong one.
        is_disturbed = is_stalled | [model.has_strong_neighbor for model in self.evidence.channels]
        is_likely = np.isinf(tests["error"]) & (tests["was_coupled"] | is_disturbed[tests["channel"]])
        is_searching = np.array([model.is_bound_infeasible for model in self.evidence.channels], bool)
        is_likely |= is_searching[tests["channel"]]
        # That search for fast couplings skips a sender that is a suspect on another channel.
        has_searched = np.array([model.bound_retry_count for model in self.evidence.channels], bool)
        is_likely |= has_searched[tests["channel"]] & np.isfinite(tests["error"])
        is_noisy = self.mark_senders(is_likely | screening.find_suspects(tests, self.min_effects))
        neighbors["is_noisy"] = is_noisy[channels, senders]
        return neighbors
