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


@pytest.mark.parametrize("lists_harm", [True, False])
def test_provisional_verdict_keeps_the_harm_of_the_last_sweep(lists_harm):
    provisional = create_harm(1.1, 3, sweep_id=3, is_provisional=True)
    if not lists_harm:
        provisional = replace(
            provisional, effects=(replace(provisional.effects[0], moment="variance", effect=0.1),)
        )
    earlier = create_harm(0.95, 1, sweep_id=1), create_harm(1.2, 2, sweep_id=2)
    alerts = apply_verdicts(*earlier, provisional, create_harm(1.1, 4, sweep_id=3))
    assert list_firing(alerts) == [("coupling", 1.1)]
