# With a slew limit and a scraped read-back, a dead agent's restore ended after the hold cap

**Found** as the cost of [an earlier fix](watchdog_ramps_from_stale_sample.md). It violated P7.

**Symptom.** In 312 kills, pauses and restarts in the last 290 s of a hold at its cap, with scrapes every 30 or 120 s, 122 restores were late.
22 more, beside a paused agent, exceeded the slew limit.

**Cause.** A watchdog or a restarted agent waited for a sample taken after it took over. Beside a paused agent, it lost its own position when
its target changed from neutral to the restored value, and jumped.

**Fix.** The loop's processes share their last write in a file, `WriteJournal`. A ramp continues from it, from neutral once a fence has ended
the push, or from a later sample. No restore of the 312 is late. In 4, two takeovers within 8 s exceed the test's bound of two steps by a sixth of a step, as with a direct read-back.

**Also fixed.** With any read-back, the watchdog took over a paused agent's push only a ramp after its planned end, which could leave no time for
both ramps. Near the cap, the marker has an earlier deadline for the push, which follows the progress of the fall.

**Rejected.** Reserving a scrape interval before the cap: the planner does not know it, so the agent would cut the last pushes of full holds.
Keeping the position in the marker: a watchdog does not write the marker, so its successor would not see its steps.

**Cost.** A loop with both options saves a small file at each step, five times a trial. No write waits for it. After a failed write, a failed save or
a reboot, a ramp still waits for a sample. [A later fix](stale_journal_returns_loop_to_extreme.md) limits when a record counts.

**Tests.** `tests/agent/test_write_journal.py`.
