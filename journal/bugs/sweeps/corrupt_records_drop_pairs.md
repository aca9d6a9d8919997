# With several corrupt records, a sweep completed with 0 pairs

**Found by** an independent test that corrupted most records of a paused sweep.

**Cause.** A corrupt receiver is rebuilt from the values that are saved with it. Without its demand it had no sweep id, and without its pair codes no open pairs.
A corrupt verdict part alone also dropped decided pairs. The driver ends a sweep when no pair is open, and never compared the results with the fleet.

**Fix.** Before a full sweep ends, the leader opens each pair that has no result in it. An open receiver without a sweep id joins the running sweep or retest at once.

**Cost.** One count of the fleet's pairs at the end of a sweep. In 260 tests of sweeps without such damage, no pair was opened that way.

**Tests.** `test_sweep_measures_the_pairs_that_the_damage_has_dropped` and the test after it, in `tests/coordinator/test_sweep_corrupt_records.py`.
