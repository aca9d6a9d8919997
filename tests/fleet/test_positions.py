"""A reported position names the value that the tuner applied."""

import pytest

from vantra.fleet.model import Parameter
from vantra.fleet.positions import compute_position, compute_value


@pytest.mark.parametrize("value", [-3.0, 0.0, 0.5, 2.0, 5.0])
@pytest.mark.parametrize("bounds", [(0, 1, 2), (2, 0.5, 0), (0, 2, 2), (0, 0, 2), (2, 0, 0), (2, 2, 0)])
def test_position_converts_back_to_its_value(bounds, value):
    parameter = Parameter(*bounds)
    assert compute_value(parameter, compute_position(parameter, value)) == pytest.approx(value)
