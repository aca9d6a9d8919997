import pytest

from vantra.planning.sweeps.projections import ProjectionHistory


@pytest.mark.parametrize(
    ("projections_by_hour", "expected_hours"),
    [
        ({2: 1200, 10: 1190, 26: 1170}, [26]),
        ({2: 300, 4: 1200, 26: 250}, []),  # An early overestimate.
        ({2: 1200, 26: 250, 50: 240}, [50]),
        ({2: 1200, 10: None, 26: 1200}, []),  # It has fitted in between.
    ],
)
def test_receiver_is_given_up_only_if_its_projection_declines_too_slowly(projections_by_hour, expected_hours):
    history = ProjectionHistory()
    assert expected_hours == [
        hour
        for hour, projection in projections_by_hour.items()
        if history.record_projections({"a": projection} if projection else {}, hour, 3 * 168 - hour)
    ]
