"""Choose the next measurement for each open pair."""

import functools
import math

import msgspec
import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from vantra.detection import noise, screening, sensor
from vantra.detection.budget import compute_next_level
from vantra.detection.evidence import ChannelModel
from vantra.detection.lag_model import (
    compute_settling_seconds,
    get_coupling_lag,
    get_lag_bound,
    get_likely_lag,
    get_own_lag,
)
from vantra.detection.ledger import Ledger
from vantra.detection.regression import FREE_PRECISION, SHAPE_MARGINS, SHAPE_UNIT_VARIANCES, fit_regression
from vantra.experiment import demand
from vantra.experiment.lag import FloatArray, Lag
from vantra.experiment.trains import MIN_CELL_COUNT, count_schedules

# Standard deviations by which an uncoupled test should pass its first look, and a later one.
FIRST_LOOK_MARGIN = 1.7
LATER_LOOK_MARGIN = 1.5
# The same for a coupled pair's confirmation.
CONFIRMATION_MARGIN = 1.3
LATER_CONFIRMATION_MARGIN = 2.0
# A screening pulse lasts this many trials plus this many time constants.
PULSE_TRIALS = 4.0
PULSE_TIME_CONSTANTS = 2.0
# A retest adds at least this fraction of the information already pooled.
MIN_GROWTH = 0.5
# With fewer blocks, the error of the noise unit alone can keep a late look from clearing.
CALIBRATION_BLOCK_COUNT = 10

# A train's duration relative to a screening pulse with the same information, and its excess under lag.
TRAIN_FACTOR = 2.1
TRAIN_LAG_FACTOR = 1.0
# A train has enough cells for this many schedules to lie above the threshold.
MIN_TAIL_SCHEDULES = 5
# A confirmation waits until at most this many senders on its channel are still being screened.
MAX_OPEN_NEIGHBORS = 1
# Each pair beyond this count raises that limit by a fraction, because the last retests come very late.
CROWDED_PAIR_COUNT = 100
MAX_OPEN_FRACTION = 0.1
# Candidate values of (min_effect / standard error) squared for one more experiment.
_INFORMATION_GRID = np.geomspace(2.0, 100.0, 60)[:, None]
TYPICAL_INFORMATION = 20.0  # At which a test is cleared.


@functools.cache
def _compute_pulse_variances(pulse_trials: int, time_constant_trials: float) -> FloatArray:
    """Return the variance of one pulse's estimate per noise shape, in squared noise units."""
    trials = np.arange(0.5 - pulse_trials, 2 * pulse_trials, dtype=np.float64)
    steps = Lag(time_constant_trials).compute_step_responses(trials, np.array([0.0, pulse_trials]))
    zeros = np.zeros((2, len(trials)))
    fit = fit_regression(trials, zeros[0], steps[:1] - steps[1:], np.array([FREE_PRECISION]), zeros)
    return np.asarray(fit.variances[:, 0] * SHAPE_MARGINS / SHAPE_UNIT_VARIANCES)


def _describe_pulse(ledger: Ledger, model: ChannelModel, lag: Lag) -> tuple[float, float, float]:
    """Return a pulse's width, the part of it lost to lag, and the information per further second."""
    trial_seconds = ledger.trial_seconds
    # The hold that is being planned will measure an unknown lag, so it needs no safety factor.
    if model.has_own_response and not model.measured_lag and get_lag_bound(model) is None:
        lag = get_own_lag(model)
    time_constant = min(lag.time_constant, 1000 * trial_seconds)
    trials = round(PULSE_TRIALS + PULSE_TIME_CONSTANTS * time_constant / trial_seconds)
    variances = _compute_pulse_variances(trials, round(time_constant / trial_seconds, 1))
    min_effect = ledger.settings.min_effect
    if model.configuration.min_effect_absolute and noise.is_calibrated(model.noise):
        min_effect = model.configuration.min_effect_absolute / sensor.compute_unit_lower_bound(model)
    information = min_effect**2 * float(noise.compute_shape_weights(model.noise) @ (1 / variances))
    return trials * trial_seconds, time_constant, information / (trials * trial_seconds - time_constant)


def estimate_hold_count(ledger: Ledger, model: ChannelModel) -> float:
    """Return how many whole holds it takes to clear one test of the channel."""
    _, lost_seconds, rate = _describe_pulse(ledger, model, get_coupling_lag(model))
    push_seconds = ledger.loop.get_max_hold_seconds(ledger.settings) / 3  # The rest are references.
    return TYPICAL_INFORMATION / rate / max(push_seconds - lost_seconds, 1.0)


def _compute_screening_information(ledger: Ledger, indexes: NDArray[np.intp]) -> FloatArray:
    """Return the information after which each test, if uncoupled, is likely to be cleared."""
    tests, min_effects = ledger.tests[indexes], ledger.min_effects[indexes]
    known = np.nan_to_num((min_effects / tests["error"]) ** 2)
    sizes = np.nan_to_num(np.abs(tests["effect"]) / min_effects)
    margins = np.where(tests["look_count"] == 0, FIRST_LOOK_MARGIN, LATER_LOOK_MARGIN)
    total = known + _INFORMATION_GRID
    # A significant estimate is a weak coupling, which more data does not pull toward zero.
    persistent = np.where(sizes**2 * known > screening.SUSPECT_SCORE**2, 0.8 * _INFORMATION_GRID, 0.0)
    bounds = (sizes * (known + persistent) + margins * np.sqrt(_INFORMATION_GRID)) / total
    growths = total * (tests["look_error"] / min_effects) ** 2
    look_counts = screening.advance_look_counts(tests["look_count"], growths)
    bounds += screening.compute_boundaries(look_counts, ledger.settings) / np.sqrt(total)
    information = _INFORMATION_GRID[np.minimum((bounds > 1).sum(axis=0), len(_INFORMATION_GRID) - 1), 0]
    return np.asarray(np.clip(information, MIN_GROWTH * known, np.maximum(30.0, MIN_GROWTH * known)))


def _size_train(
    ledger: Ledger, index: int, time_constant: float, information_rate: float
) -> tuple[int, float]:
    """Return the least cell count and the duration of a train that is likely to confirm the test."""
    test = ledger.tests[index]
    pair = ledger.evidence.pairs[test["sender"]]
    level = compute_next_level(ledger.evidence, pair, ledger.settings.false_alarm_rate)
    cell_count = MIN_CELL_COUNT
    while count_schedules(cell_count) * level < MIN_TAIL_SCHEDULES:
        cell_count += 2
    size = (abs(float(test["effect"])) - 0.5 * float(test["error"])) / float(ledger.min_effects[index])
    size = 1.0 if math.isnan(size) else max(size, screening.SUSPECT_EFFECT)
    margin = LATER_CONFIRMATION_MARGIN if pair.attempt else CONFIRMATION_MARGIN
    information = ((margin - ndtri(level)) / size) ** 2 * 1.3 ** int(test["failure_count"])
    seconds = TRAIN_FACTOR * information / information_rate
    # Short cells are attenuated by the lag, so a lagged train shrinks slowly as the effect grows.
    seconds += (
        TRAIN_LAG_FACTOR * (seconds * (cell_count * time_constant) ** 2) ** (1 / 3) + 4 * ledger.trial_seconds
    )
    return cell_count, max(seconds, cell_count * ledger.trial_seconds)


def build_payload(ledger: Ledger) -> bytes:
    """Return the encoded `DemandPayload` of the ledger's open pairs."""
    tests, models = ledger.tests, ledger.evidence.channels
    pulses = np.array([_describe_pulse(ledger, model, get_coupling_lag(model)) for model in models])
    suspects = ledger.select_suspects()
    is_screened_pair = ledger.is_open.copy()
    is_screened_pair[list(suspects)] = False
    screened = np.flatnonzero(is_screened_pair[tests["sender"]] & ~tests["is_cleared"])
    neighbors = ledger.list_neighbors()
    open_counts = np.bincount(neighbors["channel"], is_screened_pair[neighbors["sender"]], len(models))
    max_open_count = max(MAX_OPEN_NEIGHBORS, MAX_OPEN_FRACTION * (len(ledger.is_open) - CROWDED_PAIR_COUNT))
    confirmed = [i for i in suspects.values() if open_counts[tests["channel"][i]] <= max_open_count]

    selected = tests[np.concatenate([screened, np.array(confirmed, np.intp)])]
    requests = np.zeros(len(selected), demand.REQUEST_DTYPE)
    for name in ("sender", "channel", "probe"):
        requests[name] = selected[name]
    requests["is_first"][: len(screened)] = (
        np.isinf(tests["error"]) | (tests["error"] > 0.6 * ledger.min_effects)
    )[screened]
    _, lost_seconds, rates = pulses[tests["channel"][screened]].T
    requests["seconds"][: len(screened)] = (
        lost_seconds + _compute_screening_information(ledger, screened) / rates
    )
    for request, index in zip(requests[len(screened) :], confirmed, strict=True):
        model = models[request["channel"]]
        pulse = pulses[request["channel"]]
        if model.neighbor_lag:
            pulse = _describe_pulse(ledger, model, get_likely_lag(model))
        request["cell_count"], request["seconds"] = _size_train(ledger, index, *pulse[1:])

    channels = np.zeros(len(models), demand.CHANNEL_DTYPE)
    for index, model in enumerate(models):
        settling_seconds = compute_settling_seconds(model)
        errors = tests["error"][tests["channel"] == index]
        is_screened = 2 * np.isfinite(errors).sum() > len(errors)
        is_calibrated = noise.count_blocks(model.noise) >= CALIBRATION_BLOCK_COUNT
        if is_screened and model.baseline_count > 1 and not is_calibrated:
            # The holds so far were too short to show the noise after the transient.
            settling_seconds += (
                2 * pulses[index, 1] + noise.MIN_BLOCK_COUNT * noise.BLOCK_TRIALS * ledger.trial_seconds
            )
        lag_seconds = get_coupling_lag(model).delay + pulses[index, 1]
        if model.neighbor_lag and index in tests["channel"][confirmed]:
            lag_seconds = get_likely_lag(model).effective_seconds
        channels[index] = (
            settling_seconds,
            lag_seconds,
            pulses[index, 0],
            is_calibrated,
        )
    checksum = demand.compute_layout_checksum(ledger.sender_indexes, (m.configuration.id for m in models))
    payload = demand.DemandPayload(checksum, requests.tobytes(), channels.tobytes(), neighbors.tobytes())
    return msgspec.msgpack.encode(payload)
