# After an upgrade from f012e28 was rolled back half-way, no sweep ran again

**Found** by an independent test of backup, restore and recovery on real processes. The running sweep stalled, and the
driver failed on every later one.

**Cause.** Format 1 saved the budgets as a map, and f012e28 decodes only an array. It also ignores the later layout of a receiver's demand,
so the pairs that an upgraded node left open got no round.

**Fix.** In format 1 the record has the budgets in the first layout, and the whole durable evidence in a field that old nodes ignore. When the last
upgraded node stops, it requests a retest of one open pair of each receiver that upgraded nodes saved. The old leader then writes that receiver's tests and demand in its own layout.

**A second cause.** Then 2 of 7 runs still had the four pairs of one receiver open after 100 s. f012e28 has to measure that receiver's lag again, and does so only
while the loop pushes. If all of its pairs as a sender were decided, it never pushed, and f012e28 fell back on a lag bound of 120 s. In a full sweep, the retest therefore
includes one pair of each such sender. With the rollback timed for that state, 2 of 3 sweeps stalled before, and 0 of 6 afterwards.

**Rejected.** Writing the old demands and tests would need a copy of the old detector, and tests of the wrong shape could make it clear pairs without evidence.
A standing request for a retest would also fire during an ordinary upgrade, and refund budgets.

**Cost.** Those receivers' open tests start again, and one pair of each gets a new budget, as in any retest. That also happens if the only upgraded node is
merely restarted. Within a retest, such a receiver is measured at the bound, because no loop outside the scope may push. A node that is killed requests nothing; a retest of the open pairs then has the same effect. A node that started in format 1 takes up to 10 s longer to stop without a quorum.

**Tests.** `test_budgets_of_format_1_have_the_layout_of_the_first_release` and `tests/cluster/test_rollback.py`.
