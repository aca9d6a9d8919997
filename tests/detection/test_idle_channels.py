"""Channels that count rare events, switch off, rest between two quanta or have no usable readings."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from examples.plants.runner import map_in_virtual_time
from tests.detection.sweeps import MODEL, ChangingSweep, build_coupling, build_scenario
from vantra.detection.readings.sensor import Sensor, find_stuck_readings, update_resolution
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource


class TwoChannelPlant:
    """Loop b raises every load, and c the rate of a's events."""

    def __init__(self, clock, seed, convert_count, channel_ids=("load", "events")):
        self.clock, self.start_time = clock, clock.get_time()
        self._rng, self._convert_count = np.random.default_rng(seed), convert_count
        self._positions = dict.fromkeys("abc", 0.0)
        channels, parameters = tuple(map(Channel, channel_ids)), {"x": Parameter(-1.0, 0.0, 1.0)}
        loops = tuple(Loop(x, ("shared",), channels, parameters) for x in "abcd")
        self.fleet = Fleet((Resource("shared"),), loops)

    def apply_values(self, loop_id, values):
        self._positions[loop_id] = values["x"]

    def read_channels(self, loop_id):
        load = self._rng.normal(100 + 40 * self._positions[loop_id])
        count = self._rng.poisson(0.02 + 2 * (loop_id == "a" and self._positions["c"] > 0.9))
        return {"load": load + 8 * self._positions["b"], "events": self._convert_count(count)}


def run_sweep(convert_count):
    plant, rows = map_in_virtual_time(lambda clock, seed: TwoChannelPlant(clock, seed, convert_count), 1)
    hours = (plant.clock.get_time() - plant.start_time) / 3600
    return {row.sender: row.coupled for row in rows if row.receiver == "a"}, hours


@pytest.mark.parametrize("convert_count", [float, lambda count: 1 - count / 1000], ids=["count", "ratio"])
def test_channel_of_rare_events_gets_every_verdict(convert_count):
    assert run_sweep(convert_count)[0] == {"b": True, "c": True, "d": False}


@pytest.mark.parametrize("value", [0.0, math.nan])
def test_channel_without_usable_readings_does_not_block_a_confirmation_on_another(value):
    verdicts, hours = run_sweep(lambda _: value)
    assert verdicts == {"b": True}
    assert hours < 24


@pytest.mark.parametrize(
    "values",
    [[20, 21, 20, 22] + [0] * 200, [0, 1, 0, -1, 0, 1] + [0] * 200],
    ids=["fails_to_zero", "rounds_to_zero"],
)
def test_long_run_of_zeros_is_stuck_unless_the_channel_counts_events(values):
    sensor, values = Sensor(dither=0.5), np.array(values, float)
    update_resolution(sensor, values)
    assert find_stuck_readings(sensor, values)[-199:].all()


class DutyCycledPlant(TwoChannelPlant):
    def __init__(self, clock, seed):
        super().__init__(clock, seed, None, ["load"])

    def read_channels(self, loop_id):
        load = self._rng.normal(100 + 40 * self._positions[loop_id] + 8 * self._positions["b"])
        return {"load": load * (self.clock.get_time() % 700 < 350)}


def test_readings_of_equipment_that_is_off_clear_nothing():
    rows = map_in_virtual_time(DutyCycledPlant, 1)[1]
    assert [row.coupled for row in rows if row.sender == "b"] == [True] * 3


def test_response_of_several_quanta_shows_at_a_level_that_hides_min_effect():
    scenario = build_scenario(
        "abc",
        [build_coupling("ba", 60, shape="threshold", knee=0.9)],
        channels=(Channel("load", min_effect_absolute=2.0),),
        model=replace(MODEL, quantum=20.0, own_gain=20.0),
    )
    assert [pair for pair, x in ChangingSweep(scenario, 0).run_rounds().items() if x.coupled] == [("b", "a")]
