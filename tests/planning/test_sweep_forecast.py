import pytest

from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.forecast import forecast_completion
from vantra.planning.sweeps.workload import Workload


@pytest.mark.parametrize(("open_count", "expected_held_seconds"), [(999, None), (500, 100.0)])
def test_forecast_needs_more_than_a_few_verdicts(open_count, expected_held_seconds):
    effort = ComponentEffort(open_count, held_seconds=100.0, peak_open_count=1000)
    forecast = forecast_completion(Workload(open_count, {"a": 1.0}, 1.0, []), effort, 10.0, None)
    assert (forecast and forecast.held_seconds) == expected_held_seconds
