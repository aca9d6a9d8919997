# A sweep decides cheap pairs before the costly ones that it continues

Status: open

**Found by** restoring the test that 7ca674e replaced. Six carried pairs need several holds each. They are decided after 8 to 39 hours, and the six other pairs after 3 to 5.

**Cause.** Carried pairs have priority only within a round. Other jobs use the time on a lock in which no carried job fits, and other receivers share the carried pulses.
In the first 4 hours, one pulse of 120 s held no receiver of a carried pair.

**Tried.** Until 7ca674e, all competing requests were dropped. That passed this test, but left most of the held limit unused for days, so it was not restored.
We built it again, and ran the test's fleet with 21 seeds. The last carried pair was decided after 22.0 hours on average instead of 23.5, a difference within
its standard error of 1.7, and the other pairs about 20 hours later than before. So those hardly delay the carried ones, and strict priority was rejected.
Carried pairs that cost as much as the others are decided first (`test_next_sweep_takes_the_unfinished_pairs_first`).

**Since then.** A carried pair's washout no longer waits for its sender's other retests. Where the work does not fit, [rationing](../../couplings-first.md) ranks
unmapped pairs before any renewal, and under a budget it withholds the renewals. With three more sweeps of 7 hours, the test's fleet left 0 to 4 of its 6 or 7 costly pairs on four seeds, with and without
rationing. Every sender there has a costly pair, so the cheap pairs are decided from pulses that run anyway. Only delaying their verdicts would pass the test.

**Test.** `test_next_sweep_decides_costly_unfinished_pairs_before_all_others`, expected to fail.
