"""What a channel has shown of its lag and its sensor is dropped once the readings contradict it."""

import itertools

import numpy as np
import pytest

from tests.detection.response_plant import Response, ResponseSweep
from tests.detection.synthetic_channel import Hold, build_channel
from vantra.detection.evidence import Segment
from vantra.detection.model.raw_scale import has_gain_changed

SEEDS = range(4)


@pytest.mark.parametrize("loop_ids", ["ab", "abcde"])
def test_own_lag_of_an_earlier_sweep_is_measured_again(loop_ids):
    for seed in SEEDS:
        sweep = ResponseSweep(loop_ids, [], seed)
        sweep.run_to_deadline()
        sweep.plant.own_gain, sweep.plant.responses = 0.0, [Response("ab", 5, rise=12, fall=12)]
        sweep.start_sweep()
        verdicts = sweep.run_to_deadline()
        assert verdicts["ab"].coupled
        assert verdicts["ba"].ruled_out_lag_seconds == 200


def test_quantum_of_an_earlier_sweep_is_dropped():
    for seed in SEEDS:
        sweep = ResponseSweep("ab", [], seed)
        sweep.plant.convert_reading = lambda loop_id, value: float(round(value))
        sweep.run_to_deadline()
        sweep.plant.convert_reading = lambda loop_id, value: value / 1000
        sweep.plant.responses = [Response("ab", 20)]
        sweep.start_sweep()
        verdicts = sweep.run_to_deadline()
        assert verdicts.keys() == {"ab", "ba"}
        assert verdicts["ab"].effect == pytest.approx(0.02, rel=0.15)
        assert verdicts["ba"].ruled_out_effect < 0.003


def test_gain_change_is_recognized_although_the_few_earlier_changes_seldom_reverse():
    hold, channel = Hold(width=4, reference=20), build_channel()
    values = 100 + hold.draw_noise(0)
    values[:13] = 1000 * (100 + np.array([0, 1, 2, 3, 2, 1, 0, -1, 0, 1, 2, 1, 0]))
    segment = Segment(
        0.0, 0.0, *(x.astype("<f4").tobytes() for x in (hold.times, values)), b"", b"", [], b"", []
    )
    channel.model.segments.append(segment)
    assert has_gain_changed(channel, None)


@pytest.mark.parametrize(("first_gain", "reading_count"), [(1000, 30), (1000, 20), (0.001, 30)])
def test_change_of_the_gain_in_a_sweep_clears_no_coupling(first_gain, reading_count):
    for seed in SEEDS:
        sweep = ResponseSweep("abcd", [Response(x + "b", 6) for x in "acd"], seed)
        gains = itertools.chain([first_gain] * reading_count, itertools.repeat(1))
        sweep.plant.convert_reading = lambda x, value, gains=gains: value * (next(gains) if x == "b" else 1)
        verdicts = sweep.run_to_deadline()
        for sender in "acd":
            assert verdicts[sender + "b"].coupled
            assert verdicts[sender + "b"].effect == pytest.approx(6, abs=2.5)
