# The counts and times on Operations disagreed

**Found by** an independent test of the web map in Chromium.

**Cause.** "Undecided 0" linked to the pairs that a cancellation had left. "Deadline in" showed calendar time while running and
active time in a pause. The expected end ignored the next round's start, and vanished in a stop.

**Fix.** The cancelled pairs' own count has the link, the active time is labelled "Measuring time left", and the expected end
is never before the next round, or is named unknown. `vantra status` had the same mistake, and the same fix.

**Test.** `test_counts_and_times_of_a_sweep_agree` in `tests/web/test_statements.py`, and `tests/cli/test_status.py`.
