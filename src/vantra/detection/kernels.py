"""Compile the detector's kernels ahead of the first observation."""

import numpy as np

from vantra.detection.evidence import EXPLORER_DTYPE, LOOK_DTYPE, PULSE_DTYPE, ParameterLog, Segment
from vantra.detection.model.coincidences import mark_jumps
from vantra.detection.model.competition import mark_near_candidates
from vantra.detection.model.curve_search import fit_curves
from vantra.detection.model.design import SignalModel, build_design
from vantra.detection.model.events import Events, estimate_background, mark_pulses
from vantra.detection.model.hold_residuals import find_median_range, measure_changes
from vantra.detection.model.imitation import compute_local_noise
from vantra.detection.model.kalman import score_noise
from vantra.detection.model.noise import INITIAL_SPECTRUM
from vantra.detection.model.pooling import LookEquations
from vantra.detection.model.raw_scale import mark_undisturbed_changes
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.release_steps import build_falls
from vantra.detection.model.shape_search import MeanModel
from vantra.detection.model.spread import measure_spreads
from vantra.detection.model.stacking import StackedReadings
from vantra.detection.model.survey import survey_logs
from vantra.experiment.lag import Lag


def compile_detector() -> None:
    """Compile or load every kernel by fitting a segment with one pulse and one log."""
    times = np.arange(16, dtype="<f4").tobytes()
    looks, pulses = np.array([(0, 0, True)], LOOK_DTYPE), np.array([(0, 2, 4)], PULSE_DTYPE)
    explorers = np.zeros(1, EXPLORER_DTYPE).tobytes()
    log = ParameterLog(0, "", times, np.sin(np.arange(16), dtype="<f2").tobytes())
    segment = Segment(0.0, 0.0, times, times, looks.tobytes(), pulses.tobytes(), [], explorers, [log])
    model = SignalModel(1.0, 1.0, np.array([*INITIAL_SPECTRUM, 1.0]), [], 1.0, Lag(0.0), 0.0, {}, 0.0, 0.0)
    mark_undisturbed_changes(segment)
    if design := build_design(segment, model, np.zeros(1), np.zeros(1)):
        fit = SegmentFit(segment, design, model)
        fit.fit_exposure()
        readings = StackedReadings([fit])
        fit_curves(readings, {}, {log.key: survey_logs(readings, {log.key: model.own_lag})[log.key][1]})
        measure_spreads(fit, 1.0, np.arange(1))
        score_noise(fit.trials, fit.residuals, model.spectrum[None], fit.extras, np.ones(1))
        is_jump = mark_jumps(design.times, fit.residuals, design.added_variances, 1.0, 1.0)
        estimate_background([Events(segment, design.times, is_jump)], 0, model.own_lag, 1.0)
        mark_near_candidates(design.own_lag_responses, is_jump)
        mean_model = MeanModel([fit], 0, 0, has_disturbances=True)
        mean_model.sample_effects(np.zeros(4))
        mean_model.compute_linear_cost(np.zeros(4), 1.0)
        compute_local_noise(fit, 0, model.own_lag)
        mark_pulses(design.times, design.pulses[:, 1:3])
        fit.score_series(build_falls(design.times, design.times, 1.0))
        find_median_range(measure_changes(design.values, 1.0)[0])
        equations = LookEquations([fit], [0], np.zeros((1, 1, 1, 2)), 1)
        equations.estimate_effects(equations.sum_equations(np.ones((1, 1))), np.ones((1, 1, 1)))
