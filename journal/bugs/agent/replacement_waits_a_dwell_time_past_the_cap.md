# A replacement without its state waits for a dwell time, although the cap has passed

Status: fixed.

**Found by** fault schedule 4100438, the only failure among 617 from seed 4100000 at 64285497. A loop without a watchdog died in a hold, and lost its state directory.
Its replacement started after the cap. It resumed after its `min_dwell_seconds` of 60, where the checker allows two trials.
The campaign for separate machines showed it too (seed 8841, dc990491): a hold lasted 1,814 s, with a cap of 1,800.

**Cause.** The service names an open lease of another process, so the replacement writes once to end that push. It knows neither the age of the hold nor the time of the last write,
and counts the dwell time from its own start.

**Tried.** Writing at once passes this test, and fails `test_push_that_only_the_service_knows_is_ended_once_after_the_dwell_time`: the predecessor may have written a second earlier.
The service cannot supply that time either, because a disconnected process can still write. So one of the two limits must give way, and the owner's limit protects equipment.
The delay is at most one dwell time.

**Fix.** The time of the last write is not needed, because the cap already overrides the dwell time for every other hold. The service knows when the hold began, and sends the time until its cap with the revocation.

**Test.** `test_replacement_without_state_resumes_by_the_cap` in `tests/agent/test_recovery.py`.
