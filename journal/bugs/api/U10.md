# The start dialog showed 17 hours for a sweep of 4 days

**Found by** an independent test of the web map in Chromium.

**Cause.** The estimate was of active time, and knew neither the blackouts nor the hours in the dialog.

**Fix.** `POST /v1/sweeps/estimate` takes `measurement_hours`, and returns `calendar_hours` and `has_full_window`. The dialog shows
the first, and warns if no window fits a hold.

**Test.** `test_start_dialog_shows_the_calendar_time_and_a_window_without_room` in `tests/web/test_statements.py`.
