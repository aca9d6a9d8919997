"""A harm within the margin above `min_effect` alerts once two consecutive sweeps have measured it."""

import pytest
from msgspec.structs import replace

from tests.coordinator.test_alert_rules import apply_verdicts, create_harm, list_firing


@pytest.mark.parametrize(
    ("sizes_by_sweep", "expected"),
    [
        ([[0.95], [1.2], [1.1]], [("coupling", 1.1)]),
        ([[0.95], [1.2, 1.1]], []),
        ([[0.95], [1.2], [0.9], [1.1]], []),
        ([[0.95], [1.2], [-2.0], [1.1]], []),
    ],
)
def test_harm_of_two_consecutive_sweeps_fires(sizes_by_sweep, expected):
    sizes = [(sweep_id, size) for sweep_id, row in enumerate(sizes_by_sweep, 1) for size in row]
    verdicts = [replace(create_harm(size, index), sweep_id=x) for index, (x, size) in enumerate(sizes, 1)]
    assert list_firing(apply_verdicts(*verdicts)) == expected
