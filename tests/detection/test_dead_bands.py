"""A sensor that reports only large changes confirms the couplings that cause one."""

import bisect
import itertools

import pytest

from tests.detection.response_plant import Response, ResponseSweep
from vantra.detection.evidence import decode_evidence
from vantra.fleet.model import Channel
from vantra.protocol.verdicts import UndecidedReason

CHANNELS = (Channel("load", min_effect_absolute=2.0, max_lag_seconds=30.0),)
BUCKET_BOUNDS = (-500, 0, 10, 25, 50, 90, 150, 250, 500)


def build_sweep(band, seed):
    sweep, reported = ResponseSweep("abc", [Response("ab", 12), Response("bc", -12)], seed), {}

    def apply_dead_band(loop_id, value):
        if abs(value - reported.setdefault(loop_id, value)) > band:
            reported[loop_id] = value
        return reported[loop_id]

    sweep.plant.convert_reading = apply_dead_band
    return sweep


@pytest.mark.parametrize("seed", range(3))
def test_coupling_beyond_a_dead_band_is_confirmed_and_no_pair_is_cleared(seed):
    sweep = build_sweep(5, seed)
    verdicts = sweep.run_to_deadline()
    assert {pair: x.coupled for pair, x in verdicts.items()} == {"ab": True, "bc": True}
    assert [verdicts["ab"].effect, verdicts["bc"].effect] == pytest.approx([12, -12], abs=3)
    reasons = [reason for state in sweep.states.values() for reason in state.undecided.values()]
    assert reasons == [UndecidedReason.STUCK_SENSOR] * 4


def test_pairs_are_cleared_once_the_dead_band_is_removed():
    sweep = build_sweep(5, 0)
    sweep.run_to_deadline()
    assert all(decode_evidence(x).channels[0].sensor.has_dead_band for x in sweep.states.values())
    sweep.plant.convert_reading = lambda loop_id, value: value
    sweep.start_sweep()
    expected = {x + y: x + y in ("ab", "bc") for x, y in itertools.permutations("abc", 2)}
    assert {pair: x.coupled for pair, x in sweep.run_to_deadline().items()} == expected


def test_coupling_that_crosses_a_bucket_bound_is_confirmed():
    sweep = ResponseSweep("ab", [Response("ab", -15)], 0)
    sweep.plant.convert_reading = lambda _, x: float(BUCKET_BOUNDS[bisect.bisect(BUCKET_BOUNDS, x) - 1])
    assert {pair: x.coupled for pair, x in sweep.run_to_deadline().items()} == {"ab": True}


def test_sensor_that_froze_in_an_earlier_sweep_clears_no_pair():
    sweep, readings = ResponseSweep("ab", [Response("ab", 50)], 0, channels=CHANNELS), []

    def freeze_readings(loop_id, value):
        if loop_id == "b" and len(readings) < 14:
            readings.append(value)
        return readings[-1] if loop_id == "b" else value

    sweep.plant.convert_reading = freeze_readings
    for _ in range(2):
        assert "ab" not in sweep.run_to_deadline()
        assert sweep.states["b"].undecided == {"a": UndecidedReason.STUCK_SENSOR}
        sweep.start_sweep()
