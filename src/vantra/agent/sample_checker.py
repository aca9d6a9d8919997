"""Compares the samples of a slow read-back, afterwards, with what the agent had written at their times."""

import math

from vantra.agent.actuator import Actuator
from vantra.agent.context import Call, Context
from vantra.agent.move import Move
from vantra.agent.readback import compute_tolerance, is_plausible_rounding

# A scrape usually reads its value at most this long after its timestamp.
SCRAPE_DURATION_TRIALS = 0.1
# A slow one does so within a trial. If a sample has shown a longer one, the bound is Prometheus's default
# `scrape_timeout`.
SCRAPE_TIMEOUT_SECONDS = 10.0
# As for a direct read-back, the actuator may take this long to show a write.
SETTLING_TRIALS = 0.5


class SampleChecker:
    def __init__(self, context: Context, actuator: Actuator, tolerance_factor: float) -> None:
        self._context = context
        self._actuator = actuator
        self._tolerance_factor = tolerance_factor
        self._matched_at: dict[str, float] = {}  # By parameter: the time of its last matching sample.

    @property
    def verified_at(self) -> float:
        names = self._context.configuration.loop.parameters
        return min((self._matched_at.get(name, -math.inf) for name in names), default=-math.inf)

    def find_contradiction(self, call: Call) -> Move | None:
        """Return the move that a value of `call` contradicts, if any. A sample from an edge says nothing."""
        trial_seconds = self._context.configuration.settings.trial_seconds
        moves = self._actuator.hold_moves
        for name, value in (call.result or {}).items():
            earliest, latest = call.sample_times.get(name, (call.started_at, self._context.now))
            latest += SCRAPE_DURATION_TRIALS * trial_seconds
            for previous, move, following in zip([None, *moves], moves, [*moves[1:], None], strict=False):
                if name not in move.target or earliest < move.written_at:
                    continue
                if following and latest > (following.started_at or -math.inf):
                    continue
                is_settled = earliest >= move.written_at + SETTLING_TRIALS * trial_seconds
                if self._accept_sample(name, value, move, previous, is_settled):
                    self._matched_at[name] = earliest
                elif is_settled and not self._may_show_later_move(name, value, move, latest):
                    return move
        return None

    def _may_show_later_move(self, name: str, value: float, move: Move, sampled_at: float) -> bool:
        """Return whether a slow scrape may have read `value` after the write that followed `move`."""
        actuator, configuration = self._actuator, self._context.configuration
        parameter, trial_seconds = configuration.loop.parameters[name], configuration.settings.trial_seconds
        tolerance = self._tolerance_factor * compute_tolerance(parameter, value)
        targets: list[float] = []  # Of the hold's moves before `later`.
        for later in actuator.hold_moves:
            if name not in later.target or later.started_at is None:
                continue
            target, delay_seconds = later.target[name], later.started_at - sampled_at
            if targets and later is not move and later.started_at >= move.written_at:
                origin, expected = (
                    actuator.readback.get_expected_reading(name, x) for x in (targets[-1], target)
                )
                is_target = abs(value - expected) <= tolerance
                # Another writer may restore neutral or an earlier push, but does not anticipate a new one.
                if (
                    is_target
                    and target not in targets
                    and trial_seconds < delay_seconds <= SCRAPE_TIMEOUT_SECONDS
                ):
                    actuator.readback.has_long_scrapes = True
                is_step = configuration.ramp_seconds > 0 and (
                    min(origin, expected) - tolerance <= value <= max(origin, expected) + tolerance
                )
                is_rounded = not actuator.readback.has_confirming_reading(
                    name, target
                ) and is_plausible_rounding(parameter, target, value)
                max_seconds = max(
                    trial_seconds, SCRAPE_TIMEOUT_SECONDS if actuator.readback.has_long_scrapes else 0.0
                )
                if (is_target or is_step or is_rounded) and delay_seconds <= max_seconds:
                    return True
            targets.append(target)
        return False

    def _accept_sample(
        self, name: str, value: float, move: Move, previous: Move | None, is_settled: bool
    ) -> bool:
        actuator, target = self._actuator, move.target[name]
        parameter = self._context.configuration.loop.parameters[name]
        expected = actuator.readback.get_expected_reading(name, target)
        origin = actuator.readback.get_expected_reading(name, previous.target[name]) if previous else expected
        if (
            origin != expected
            and abs(value - origin) <= abs(value - expected)
            and not move.may_round_to_neutral
        ):
            return False
        is_confirmed = actuator.readback.has_confirming_reading(name, target)
        if abs(value - expected) > self._tolerance_factor * compute_tolerance(parameter, target):
            if is_confirmed or not is_settled or not actuator.readback.is_rounding(name, value, move):
                return False
            actuator.readback.rounded_readings[name, target] = value
        if is_settled or not is_confirmed:
            actuator.readback.record_confirming_value(name, target, value)
        return True
