# Retried rounds extended the wait for a vetoing loop to 40 hours

**Found by** the script of [an earlier bug](veto_wait_exceeds_day.md), which failed again in two of two runs with trials of 250 s.

**Cause.** Only the time between rounds counted toward the 24 hours. With washouts, a retry took up to 2.5 hours, and there were eight.

**Fix.** Once a component waits, a round that meets a veto counts too. Rounds that faults void still do not.

**Test.** `tests/coordinator/test_veto_timeout.py`.
