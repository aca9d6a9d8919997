# The fault schedules had no slow or failing read-back, and the upgrade's refusals were unchecked

**Found by** a review of the [final fault runs](../../final-fault-runs.md).

**Cause.** The simulated `read_parameters` returned at once. `REFUSABLE_ROUTES` lacked two reads of the upgrade driver, so a documented 429 for them failed the check.

**Fix.** `generate_readback_schedule` (`benchmarks/fault_schedules.py --readback`) gives every agent a read-back, and adds faults in which it raises, hangs, or returns an outdated value after up to 15 s.
The other schedules keep their faults, so their regression seeds still show what they did. `GET /v1/fleet` and `GET /v1/sweep` may be refused after a wait.

**Result.** Of seeds 100 to 136, the last [broke the slew limit](../agent/failed_readbacks_skip_ramp.md). After that fix, seeds 136 to 185 broke no invariant. No check got an exemption for these faults.

**Tests.** `test_slow_and_failing_read_backs_break_no_invariant`, `test_upgrade_repeats_and_records_each_refused_read` and `refuse_reads_after_a_wait`.
