"""The transients of a loop's own trials in short holds are no ramp, whose end would leave pairs undecided."""

import math

from msgspec.structs import replace

from tests.detection.physical_plants import STEP_SECONDS, build_sweep
from vantra.detection.evidence import decode_evidence
from vantra.protocol.rounds import Hold, RoundPlan

TIME_CONSTANT_SECONDS = 20.0


class LaggedGauge:
    level = 0.0

    def advance(self, sender, receiver, time, rng):
        self.level += (1500 * receiver - self.level) * -math.expm1(-STEP_SECONDS / TIME_CONSTANT_SECONDS)
        return rng.gauss(self.level, 1)


def analyze_short_hold(sweep, round_id, initial_level):
    """Analyze 12 readings that decay from `initial_level` to 0, on a drift of one noise unit a minute."""
    start = sweep.time + 900
    hold = Hold("b", start, start + 180)
    [(observation, context)] = sweep.execute_round(RoundPlan(round_id, 1, hold.start, hold.end, (hold,), ()))
    observation.readings["load"] = [
        initial_level * math.exp((start - x) / TIME_CONSTANT_SECONDS) + (x - start) / 60
        for x in observation.times
    ]
    sweep.analyze_holds([(replace(observation, round_id=round_id), context)])


def test_transients_of_two_short_holds_are_no_ramp():
    sweep = build_sweep(LaggedGauge(), 0, "abc")
    sweep.run_rounds(1)
    analyze_short_hold(sweep, 2, -1500)
    analyze_short_hold(sweep, 3, -150)
    [channel] = decode_evidence(sweep.states["b"]).channels
    assert channel.ramp.previous and not channel.ramp.ramp
