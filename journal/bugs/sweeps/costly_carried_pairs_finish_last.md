# A sweep decides cheap pairs before the costly ones that it continues

Status: open

**Found by** restoring the test that 7ca674e replaced. Six carried pairs need several holds each. They are decided after 8 to 39 hours, and the six other pairs after 3 to 5.

**Cause.** Carried pairs have priority only within a round. Other jobs use the time on a lock in which no carried job fits, and other receivers share the carried pulses.
In the first 4 hours, one pulse of 120 s held no receiver of a carried pair.

**Tried.** Until 7ca674e, all competing requests were dropped. That passed this test, but left most of the held limit unused for days, so it was not restored.
We built it again, and ran the test's fleet with 21 seeds. The last carried pair was decided after 22.0 hours on average instead of 23.5, a difference within
its standard error of 1.7, and the other pairs about 20 hours later than before. So those hardly delay the carried ones, and strict priority was rejected.
Carried pairs that cost as much as the others are decided first (`test_next_sweep_takes_the_unfinished_pairs_first`).

**Test.** `test_next_sweep_decides_costly_unfinished_pairs_before_all_others`, expected to fail.
