"""The precision of a sender's normal equations."""

import numpy as np
import pytest

from vantra.detection.evidence import LOOK_DTYPE, PULSE_DTYPE, Segment
from vantra.detection.model.design import SignalModel, build_design
from vantra.detection.model.noise import INITIAL_SPECTRUM
from vantra.detection.model.pooling import LookEquations
from vantra.detection.model.regression import SegmentFit
from vantra.experiment.lag import Lag


@pytest.mark.parametrize("size", [1e3, 1e5, 1e6])
def test_response_that_nearly_equal_free_columns_explain_has_no_information(size):
    """With a delay of 10, the pulse of sender 0 coincides with those of senders 1 and 2."""
    times = np.arange(0.5, 30, dtype="<f4")
    values = np.random.default_rng(0).normal(600.0 * ((times > 15) & (times < 18))).astype("<f4")
    looks = np.array([(sender, 0, True) for sender in range(3)], LOOK_DTYPE)
    pulses = np.array([(0, 5, 8), (1, 15, 18), (2, 15, 18)], PULSE_DTYPE)
    segment = Segment(0.0, 0.0, *(x.tobytes() for x in (times, values, looks, pulses)), [], b"", [])
    model = SignalModel(1.0, 20.0, np.array([*INITIAL_SPECTRUM, 1.0]), [], 1.0, Lag(0.0), 0.0, {}, 0.0, 0.0)
    fit = SegmentFit(segment, build_design(segment, model, np.array([0.0, size, size]), np.zeros(3)), model)
    equations = LookEquations([fit], [0], np.array([[[(0.0, 10.0)]]]), 1).sum_equations(np.ones((1, 1)))
    # Only the priors of the two columns, whose deviations are twice `size`, limit their sum.
    assert equations[0, 0, 0, 0] == pytest.approx(1 / (8 * size**2), abs=1e-8)
