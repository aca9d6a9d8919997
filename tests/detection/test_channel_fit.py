"""The fit of a channel beside exploring neighbors. Its noise unit is 1, and its trials take 15 s."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import StrictSweep, build_coupling, build_scenario
from vantra.detection.evidence import EXPLORER_DTYPE, LOOK_DTYPE, PULSE_DTYPE, Neighbor, ParameterLog, Segment
from vantra.detection.ledger import Ledger
from vantra.detection.model.competition import fit_competing_responses
from vantra.detection.model.curves import filter_trials
from vantra.detection.model.fitting import fit_channel
from vantra.detection.model.neighbors import list_curves
from vantra.detection.model.own_lag import OwnLag
from vantra.detection.model.pooling import LookEquations
from vantra.detection.model.regression import SegmentFit
from vantra.detection.readings.sensor import update_resolution
from vantra.detection.receiver import open_pairs
from vantra.detection.requests import build_payload
from vantra.detection.updates.estimation import update_fit
from vantra.experiment import demand
from vantra.experiment.lag import Lag
from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

TRIAL_SECONDS = 15.0
LOOKS = np.array([(23, 0, True)], LOOK_DTYPE).tobytes()
PULSES = np.array([(0, 90, 150)], PULSE_DTYPE).tobytes()
SHAPES = {
    "linear": lambda u: u,
    "dead_zone": lambda u: np.sign(u) * np.maximum(np.abs(u) - 0.43, 0) / 0.57,
    "saturation": lambda u: np.clip(u / 0.31, -1, 1),
    "rare_step": lambda u: 1.0 * (u > 0.66),
    "midrange_peak": lambda u: np.maximum(1 - np.abs(u - 0.4) / 0.3, 0),
    "exponential": lambda u: np.expm1(2 * u) / np.expm1(2),
}


def compute_dense_response(times, starts, targets, lag):
    return targets[0] + np.diff(targets) @ lag.compute_step_responses(times, starts[1:])


def build_channel():
    topology = Topology(build_scenario("abcdefghijklmnopqrstuvwxy", []).fleet)
    channel = Ledger(topology, open_pairs(topology, "a", None, 1)).channels[0]
    channel.model.own_lag = OwnLag(Lag(0.0), 0.0, is_verified=True)
    return channel


def build_segment(rng, index, responses, count=100, explored_count=None, noise=None):
    """`responses` has each exploring sender's function of its positions, and its lag."""
    times = TRIAL_SECONDS * (np.arange(count) + 0.5)
    values, logs, explorers = rng.normal(size=count) if noise is None else noise.copy(), [], []
    for sender, (compute_targets, lag) in enumerate(responses):
        starts = (TRIAL_SECONDS * (np.arange(-60, count) + rng.random())).astype("<f4")
        positions = rng.uniform(-0.8, 0.8, len(starts)).astype("<f2")
        held_until = 0.0
        if explored_count:
            positions[:-explored_count], held_until = 0.0, starts[-explored_count]
        values += compute_dense_response(times, starts, compute_targets(positions.astype(float)), lag)
        logs.append(ParameterLog(sender, "x", starts.tobytes(), positions.tobytes()))
        explorers.append((sender, -held_until, held_until, True, False))
    baseline = float(np.median(values))
    readings = (x.astype("<f4").tobytes() for x in (times, values - baseline))
    explorers = np.array(explorers, EXPLORER_DTYPE).tobytes()
    return Segment(3600.0 * index, baseline, *readings, LOOKS, PULSES, [0.0], explorers, logs)


def build_segments(seed, responses, segment_count=4):
    rng = np.random.default_rng(seed)
    return [build_segment(rng, index, responses) for index in range(segment_count)]


def add_segments(channel, segments):
    for segment in segments:
        channel.model.segments.append(segment)
        update_fit(channel, set())
    return channel


def scale_shape(name, size, time_constant=0.0, delay=0.0):
    return lambda positions: size * SHAPES[name](positions), Lag(time_constant, delay)


@pytest.mark.parametrize("lag", [Lag(0.0), Lag(0.0, 37.0), Lag(8.0), Lag(200.0, 51.0)])
def test_filtered_trials_equal_the_sum_of_their_steps(lag):
    rng = np.random.default_rng(0)
    times, starts = np.sort(rng.uniform(0, 900, 50)), np.sort(rng.uniform(-100, 900, 70))
    targets = rng.normal(size=70)
    response = filter_trials(times, starts, targets[:, None], np.array([(lag.time_constant, lag.delay)]))
    assert response[:, 0] == pytest.approx(compute_dense_response(times, starts, targets, lag), abs=1e-9)


@pytest.mark.parametrize("lag", [(0, 0), (0, 100), (15, 0), (110, 40), (0, -6)], ids=str)
@pytest.mark.parametrize("shape", SHAPES)
def test_strong_neighbor_stays_out_of_the_noise_unit(shape, lag):
    responses = [scale_shape(shape, 60, *lag), *[scale_shape("linear", 0)] * 5]
    channel = add_segments(build_channel(), build_segments(1, responses))
    curves = list_curves(channel)
    assert list(curves) == [(0, "x")]
    assert curves[0, "x"].lag.total_seconds == pytest.approx(sum(lag), abs=TRIAL_SECONDS / 2, rel=0.15)
    assert channel.is_calibrated
    assert 0.7 < channel.model.noise.unit < 1.25
    assert not channel.model.neighbors[0].must_hold


def test_two_strong_nonlinear_neighbors_are_separated():
    responses = [scale_shape("saturation", 200, 0, 79), scale_shape("exponential", 300, 30, 0)]
    channel = add_segments(build_channel(), build_segments(2, responses))
    assert 0.7 < channel.model.noise.unit < 1.25


def test_neighbors_too_weak_to_fit_stay_out_of_the_noise_unit():
    responses = [scale_shape("linear", 0.5)] * 24  # Together they raise the deviation by half.
    units = [add_segments(build_channel(), build_segments(x, responses)).model.noise.unit for x in range(5)]
    assert 0.85 < np.mean(units) < 1.15


def test_weak_neighbors_that_report_nothing_and_cannot_hold_stay_out_of_the_noise_unit():
    channel, segments = build_channel(), build_segments(9, [scale_shape("linear", 2)] * 4)
    channel.tests["effect"], channel.tests["error"] = 2.0 * (channel.tests["sender"] < 4), 0.3
    for segment in segments:
        explorers = np.frombuffer(bytearray(segment.explorers), EXPLORER_DTYPE)
        explorers["has_log"] = False
        segment.explorers, segment.logs = explorers.tobytes(), []
    assert add_segments(channel, segments).is_calibrated
    assert 0.6 < channel.model.noise.unit < 1.25  # Their exploration doubles the deviation.


def test_oscillating_unavailable_neighbor_is_not_taken_for_periodic_noise():
    signs = (-1.0) ** np.arange(160)
    channel, segments = build_channel(), build_segments(10, [(lambda _: 15 * signs, Lag(50.0))])
    for segment in segments:
        segment.logs = [replace(segment.logs[0], positions=(0.8 * signs).astype("<f2").tobytes())]
        segment.explorers = np.array([(0, 0, 0, True, True)], EXPLORER_DTYPE).tobytes()
    assert add_segments(channel, segments).model.noise.unit < 1.25


def build_oscillating_segment(rng, index, cycle, sizes):
    """Each explorer repeats the positions in `cycle` from a random phase, and has one of `sizes`."""
    segment = build_segment(rng, index, [scale_shape("linear", 0)] * len(sizes), 30)
    times, values = segment.get_readings()
    for sender, size in enumerate(sizes):
        starts = segment.logs[sender].get_trials()[0]
        positions = np.resize(np.roll(cycle, rng.integers(len(cycle))), len(starts))
        segment.logs[sender] = replace(segment.logs[sender], positions=positions.astype("<f2").tobytes())
        values += compute_dense_response(times, starts, size * np.maximum(positions, 0), Lag(0.0))
    return replace(segment, values=values.astype("<f4").tobytes())


@pytest.mark.parametrize("cycle", [(0.8, -0.8), (0.8, 0.8, -0.8, -0.8)], ids=len)
def test_weak_neighbors_that_oscillate_alike_stay_out_of_the_noise_unit(cycle):
    units = []
    for seed in range(8):
        rng = np.random.default_rng(seed)
        segments = [build_oscillating_segment(rng, x, cycle, [2] * 5 + [0] * 10) for x in range(8)]
        units.append(add_segments(build_channel(), segments).model.noise.unit)
    assert 0.85 < np.mean(units) < 1.1


def test_cycle_that_no_curve_explains_does_not_inflate_the_noise_unit():
    """Curves subtract the cycle on most seeds, so only the largest unit shows whether it counts as noise."""
    for seed in range(24):
        rng, cycle = np.random.default_rng(seed), (0.8, 0.8, -0.8, -0.8)
        segments = [build_oscillating_segment(rng, x, cycle, [2] * 5 + [0] * 10) for x in range(8)]
        assert add_segments(build_channel(), segments).model.noise.unit < 1.5, seed


@pytest.mark.parametrize("quantum", [2.0, 2.5])
@pytest.mark.parametrize(("transient_size", "stuck_run_count"), [(25, 0), (0, 4)], ids=["slow", "stuck"])
def test_quantized_sensor_that_seems_stuck_keeps_its_noise_unit(quantum, transient_size, stuck_run_count):
    rng, channel = np.random.default_rng(0), build_channel()
    channel.model.own_lag = OwnLag(Lag(15 * TRIAL_SECONDS), 0.0, is_verified=True)
    for index in range(12):
        levels = rng.uniform(0, quantum) + transient_size * np.exp(-np.arange(100) / 15)
        values = quantum * np.rint((levels + rng.normal(size=100)) / quantum)
        for start in 10 * rng.permutation(10)[:stuck_run_count]:
            values[start : start + 10] = values[start]
        update_resolution(channel.model.sensor, values)
        add_segments(channel, [build_segment(rng, index, [], noise=values)])
    assert channel.model.sensor.is_often_stuck
    assert channel.model.noise.unit == pytest.approx(np.hypot(1, quantum / 12**0.5), rel=0.1)


def estimate_own_lag_effects(values):
    """Return the effects and errors of 12 senders, which push for 5 trials from `4 + 8 * sender`."""
    channel, senders = build_channel(), list(range(12))
    channel.model.noise.scale = channel.model.noise.unit = 1.0
    segment = replace(
        build_segment(None, 0, [], noise=values),
        looks=np.array([(x, 0, True) for x in senders], LOOK_DTYPE).tobytes(),
        pulses=np.array([(x, 60 + 120 * x, 135 + 120 * x) for x in senders], PULSE_DTYPE).tobytes(),
    )
    model = channel.build_signal_model()
    fit, _ = fit_competing_responses(SegmentFit(segment, channel.build_design(segment, model), model))
    equations = LookEquations([fit], senders, np.zeros((12, 1, 1, 2)), 1)
    estimates = equations.estimate_effects(equations.sum_equations(np.ones((1, 12))), np.ones((12, 1, 1)))
    return estimates.effects.ravel(), estimates.errors.ravel()


def test_level_shifts_do_not_bias_effects_at_the_own_lag():
    levels = np.repeat([0, 4, 0, 4], [22, 24, 24, 30])
    noises = (np.random.default_rng(seed).normal(size=100) for seed in range(20))
    scores = [np.divide(*estimate_own_lag_effects(levels + noise)) for noise in noises]
    assert np.sqrt(np.mean(np.square(scores))) < 1.0


def test_weak_level_shift_at_a_pulse_edge_counts_toward_only_that_sender():
    effects, _ = estimate_own_lag_effects(np.repeat([0.0, 3.0], [44, 56]))
    assert effects[5] > 1
    assert np.delete(effects, 5) == pytest.approx(0, abs=0.3)


def test_a_few_trials_that_match_a_disturbance_give_no_curve():
    for seed in range(10):
        rng = np.random.default_rng(seed)
        noise = rng.normal(size=100) * np.repeat([1, 50], [96, 4])
        segment = build_segment(rng, 0, [scale_shape("linear", 0)] * 20, explored_count=4, noise=noise)
        assert not list_curves(add_segments(build_channel(), [segment]))


def test_large_unmodelled_pulse_gives_no_curve():
    for seed in range(20):
        noise = np.random.default_rng(seed).normal(size=40) + np.repeat([0, 50, 0], [20, 3, 17])
        segment = build_segment(
            np.random.default_rng(seed), 0, [scale_shape("linear", 0)] * 20, 40, noise=noise
        )
        assert not list_curves(add_segments(build_channel(), [segment]))


def test_logs_without_a_response_are_not_stored():
    channel = add_segments(build_channel(), build_segments(3, [scale_shape("linear", 0)] * 20))
    assert sum(len(segment.logs) for segment in channel.model.segments) < 0.25 * 4 * 20


def test_bursts_beside_neighbors_without_a_response_count_as_noise():
    rng = np.random.default_rng(4)
    segments = [build_segment(rng, 0, [])]
    for index in range(1, 4):
        noise = rng.normal(size=100) + 30 * (rng.random(100) < 0.1)
        segments.append(build_segment(rng, index, [scale_shape("linear", 0)] * 3, noise=noise))
    assert add_segments(build_channel(), segments).model.noise.unit > 5


def test_misfit_makes_its_neighbor_hold_and_leaves_the_noise_unit():
    rng, channel = np.random.default_rng(5), build_channel()
    erratic = (lambda positions: 20 * positions * rng.normal(1, 0.25, len(positions)), Lag(0.0))
    channel.model.neighbors[0] = Neighbor(size=20.0)
    add_segments(channel, [build_segment(rng, 0, []), *build_segments(5, [erratic])[1:]])
    assert channel.model.neighbors[0].must_hold
    assert channel.model.noise.unit < 1.25


@pytest.mark.parametrize(("size", "is_kept"), [(40, True), (0, False)])
def test_curve_of_an_earlier_sweep_is_kept_until_readings_refute_it(size, is_kept):
    channel = add_segments(build_channel(), build_segments(6, [scale_shape("dead_zone", 40, 30)]))
    curves, channel.model.segments = list_curves(channel), []
    add_segments(
        channel, [build_segment(np.random.default_rng(7), 9, [scale_shape("dead_zone", size, 30)], 40)]
    )
    assert list_curves(channel) == (curves if is_kept else {})


def test_fit_from_scratch_equals_the_incremental_one():
    responses = [scale_shape("rare_step", 30, 20, 20), scale_shape("linear", 2), scale_shape("linear", 0)]
    rng = np.random.default_rng(8)
    segments = [build_segment(rng, x, responses, count) for x, count in enumerate((20, 90, 15, 60, 110, 30))]
    prior, repeated = build_channel(), build_channel()
    arguments = msgspec.msgpack.encode((segments, prior.model))
    expected = fit_channel(segments, prior).model
    assert msgspec.msgpack.encode((segments, prior.model)) == arguments
    for segment in segments:
        add_segments(repeated, [replace(segment)])
        update_fit(repeated, set(range(24)))
    assert len(expected.neighbors) == 2
    assert add_segments(build_channel(), segments).model == expected == repeated.model


@pytest.mark.parametrize("is_reporting", [True, False])
def test_coupled_neighbor_holds_for_screening_only_if_it_reports_nothing(is_reporting):
    silent = () if is_reporting else ("b",)
    sweep = StrictSweep(build_scenario("abcdef", [build_coupling("ba", 40)], non_reporting_loops=silent), 0)
    sweep.run_rounds()
    sweep.states["a"] = open_pairs(sweep.topology, "a", sweep.states["a"], 2, ["c"])
    ledger = Ledger(sweep.topology, sweep.states["a"])
    ledger.pairs[0].is_silent = not is_reporting
    rows = np.frombuffer(demand.decode_payload(build_payload(ledger)).neighbors, demand.NEIGHBOR_DTYPE)
    assert rows[["is_noisy", "is_covariate"]][rows["sender"] == 0].tolist() == [(not is_reporting, True)]


@pytest.mark.parametrize(("held_fraction", "expected_count"), [(1.0, 9), (0.5, 1)])
def test_silent_neighbors_above_the_held_limit_do_not_displace_a_coupled_one(held_fraction, expected_count):
    scenario = build_scenario("abcdefghij", [], settings=Settings(max_held_fraction=held_fraction))
    topology = Topology(scenario.fleet)
    ledger = Ledger(topology, open_pairs(topology, "a", None, 1))
    for pair in ledger.pairs:
        pair.is_silent = True
    model = ledger.channels[0].model
    model.noise.is_unexplained, model.neighbors[0] = True, Neighbor(size=3.0)
    rows = np.frombuffer(demand.decode_payload(build_payload(ledger)).neighbors, demand.NEIGHBOR_DTYPE)
    assert rows["is_noisy"][0]
    assert rows["is_noisy"].sum() == expected_count


def test_uncalibrated_channel_does_not_wait_for_an_unmeasured_sender_alone():
    topology = Topology(build_scenario("abc", []).fleet)
    ledger = Ledger(topology, open_pairs(topology, "a", None, 1))
    tests = ledger.channels[0].tests
    tests["error"][tests["sender"] == 1] = 0.1  # Sender 0 may be excluded.
    requests = np.frombuffer(demand.decode_payload(build_payload(ledger)).requests, demand.REQUEST_DTYPE)
    assert set(requests["sender"].tolist()) == {0, 1}


@pytest.mark.parametrize(("explored_count", "is_unexplained"), [(10, True), (90, False)])
def test_neighbor_that_holds_does_not_explain_the_noise_of_a_hidden_one(explored_count, is_unexplained):
    channel, rng = add_segments(build_channel(), build_segments(3, [])), np.random.default_rng(0)
    channel.model.neighbors[0] = Neighbor(size=60.0, must_hold=True, loss=3.0, explored_count=200)
    segment = build_segment(rng, 4, [], noise=5 * rng.normal(size=100))
    held_until = TRIAL_SECONDS * (100 - explored_count)
    explorers = [(0, -1.0, held_until, True, False), (1, 0.0, 0.0, False, False)]
    segment.explorers = np.array(explorers, EXPLORER_DTYPE).tobytes()
    assert add_segments(channel, [segment]).model.noise.is_unexplained == is_unexplained


def test_one_noisy_hold_does_not_double_the_noise_unit():
    rng = np.random.default_rng(0)
    noises = (deviation * rng.normal(size=100) for deviation in (1, 1, 1, 5))
    segments = [build_segment(rng, index, [], noise=noise) for index, noise in enumerate(noises)]
    assert add_segments(build_channel(), segments).model.noise.unit == pytest.approx(1, abs=0.15)
