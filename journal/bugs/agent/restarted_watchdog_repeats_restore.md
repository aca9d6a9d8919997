# A restarted watchdog repeated a finished restore over an operator's value

**Found by** an independent test of the sidecar on real processes.

**Cause.** The record of a finished restore counted only while an agent held the lock.

**Fix.** A watchdog writes nothing for a marker with that record. It still reports the proof and resumes the controller, since its predecessor may have done neither.

**Test.** `test_restarted_watchdog_reports_a_recorded_restore_without_repeating_it` in `tests/agent/test_controller.py`.
