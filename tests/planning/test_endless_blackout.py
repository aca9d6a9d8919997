"""A blackout may last until the last date that ISO 8601 has."""

from datetime import UTC, datetime

import pytest

from vantra.planning.sweep_calendar import SweepCalendar
from vantra.planning.sweeps.deadline import add_active_seconds
from vantra.protocol.sweeps import Blackout, SweepPolicy, WeeklySchedule

NOW = datetime(2030, 1, 1, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("timezone", ["UTC", "Pacific/Kiritimati", "America/Los_Angeles"])
def test_calendar_answers_during_an_endless_blackout(timezone):
    blackouts = (Blackout("01:00", "02:00"), Blackout("2029-12-01T00:00", "9999-12-31T23:59"))
    calendar = SweepCalendar(SweepPolicy(WeeklySchedule("monday"), timezone, blackouts))
    start, _ = calendar.find_window(NOW)
    assert datetime.fromtimestamp(start, UTC).year > 8000
    assert datetime.fromtimestamp(add_active_seconds(calendar, NOW, 366 * 86_400), UTC).year > 8000
    assert calendar.find_varied_start(NOW, NOW, [NOW]) < NOW + 8 * 86_400
