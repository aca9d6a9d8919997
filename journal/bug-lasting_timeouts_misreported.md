# Timeouts that outlast their cause are sized too low

Status: open

**Found by** simulations of [washouts](washouts.md). The sender's trials and pushes make 60% of the readings time out, for 15 trials afterwards. All 4 pairs were coupled, but
an effect of 2,940 was sized at 2,380 to 2,580 with errors of 170, and one pair listed an effect of the low probe.

**Cause** (not traced). The rate at neutral probably includes the start of each hold, where the response to the sender's trials is still on.

**Tried.** Leaving those readings out of the reference corrected the mean beside a spread (from 24 to 28.5, of 30). The estimate of a rate does not use that reference, and was not changed.

**Test.** `test_late_release_of_timeouts_is_sized_within_two_errors` in `tests/detection/test_open_releases.py`.
