import math
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest

from vantra.planning.sweep_calendar import SweepCalendar
from vantra.protocol.sweeps import Blackout, DailyInterval, SweepPolicy, WeeklySchedule


def parse_time(text):
    return datetime.fromisoformat(f"2026-{text}Z").timestamp()


def test_schedule_keeps_its_local_time_when_the_utc_offset_changes():
    calendar = SweepCalendar(SweepPolicy(WeeklySchedule("sunday", "02:30"), "Europe/Berlin"))
    # 02:30 does not exist on 29 March, and occurs twice on 25 October.
    for after, expected in [
        ("03-21T00:00", "03-22T01:30"),
        ("03-22T01:30", "03-29T01:30"),
        ("03-29T01:30", "04-05T00:30"),
        ("10-25T00:30", "11-01T01:30"),
    ]:
        assert calendar.find_next_start(parse_time(after)) == parse_time(expected)


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize(
    ("timezone", "day", "start", "end", "expected_minutes"),
    [
        ("Europe/Berlin", "2027-03-28", "02:30", "06:00", 180),
        ("Europe/Berlin", "2027-03-28", "02:45", "03:45", 45),
        ("Europe/Berlin", "2027-03-28", "01:00", "02:30", 60),
        ("Europe/Berlin", "2027-10-31", "00:00", "02:30", 210),
        ("Europe/Berlin", "2027-10-31", "02:30", "04:00", 150),
        ("Australia/Lord_Howe", "2027-10-03", "02:15", "03:00", 30),
    ],
)
def test_blackout_covers_skipped_and_repeated_hours(timezone, day, start, end, expected_minutes, is_dated):
    blackout = Blackout(f"{day}T{start}", f"{day}T{end}") if is_dated else Blackout(start, end)
    calendar, zone = SweepCalendar(SweepPolicy(timezone=timezone, blackouts=(blackout,))), ZoneInfo(timezone)
    midnight = int(datetime.fromisoformat(day).replace(tzinfo=zone).timestamp())
    times = range(midnight + 1, midnight + 8 * 3600, 60)
    blocked = {time for time in times if calendar.has_blackout(time, time + 1)}
    assert blocked >= {time for time in times if start <= f"{datetime.fromtimestamp(time, zone):%H:%M}" < end}
    assert len(blocked) == expected_minutes


def test_windows_avoid_overnight_and_dated_blackouts():
    blackouts = (Blackout("22:00", "06:00", ("sunday",)), Blackout("2026-01-05T06:10", "2026-03-01T23:00"))
    calendar, monday = SweepCalendar(SweepPolicy(blackouts=blackouts)), parse_time("01-05T01:00")
    assert calendar.find_window(monday) == (parse_time("01-05T06:00"), parse_time("01-05T06:10"))
    assert calendar.find_window(monday, 1800) == (parse_time("03-02T06:00"), parse_time("03-08T22:00"))
    assert calendar.find_window(monday, 7 * 86400) is None
    assert SweepCalendar(SweepPolicy()).find_window(monday) == (monday, math.inf)


@pytest.mark.parametrize(
    ("fields", "text"),
    [
        ({"timezone": "../Berlin"}, "timezone is '../Berlin'"),
        ({"timezone": "Europe"}, "timezone is 'Europe'"),
        ({"schedule": WeeklySchedule("monday", "24:00")}, "schedule.time is '24:00'"),
        ({"blackouts": (Blackout("2026-01-02", "06:00"),)}, "blackouts[0].end is '06:00'"),
        ({"blackouts": (Blackout("2026-01-02", "2026-01-01"),)}, "must be after start"),
        ({"blackouts": (Blackout("2026-01-01", "2026-01-09", ("monday",)),)}, "weekdays is ['monday']"),
    ],
)
def test_invalid_policy_names_the_field_and_value(fields, text):
    with pytest.raises(ValueError) as error:
        SweepCalendar(SweepPolicy(**fields))
    assert text in str(error.value)


@pytest.mark.parametrize(
    ("blackouts", "hours", "expected"),
    [
        ((), (), [0, 12, 6, 18, 0]),
        ((Blackout("06:00", "22:00"),), (), [0, 5, 2, 22, 0]),
        ((), (DailyInterval("23:00", "03:00"), DailyInterval("02:00", "07:00")), [0, 6, 3, 1, 23]),
    ],
)
def test_start_is_far_from_the_last_three_times_of_day_as_far_as_allowed(blackouts, hours, expected):
    calendar, starts = SweepCalendar(SweepPolicy(blackouts=blackouts), 0.0, hours), []
    for week in range(5):
        starts.append(calendar.vary_start(parse_time("01-05T00:00") + week * 7 * 86400, starts[-3:]))
    assert [start % 86400 / 3600 for start in starts] == expected
