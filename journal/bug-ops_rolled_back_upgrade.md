# After an upgrade from f012e28 was rolled back half-way, no sweep ran again

**Found** by an independent test of backup, restore and recovery on real processes. The running sweep stalled, and the
driver failed on every later one.

**Cause.** Format 1 saved the budgets as a map, and f012e28 decodes only an array. It also ignores the later layout of a receiver's demand,
so the pairs that an upgraded node left open got no round.

**Fix.** In format 1 the record has the budgets in the first layout, and the whole durable evidence in a field that old nodes ignore. When the last
upgraded node stops, it requests a retest of one open pair of each receiver that upgraded nodes saved. The old leader then writes that receiver's tests and demand in its own layout.

**Rejected.** Writing the old demands and tests would need a copy of the old detector, and tests of the wrong shape could make it clear pairs without evidence.
A standing request for a retest would also fire during an ordinary upgrade, and refund budgets.

**Cost.** Those receivers' open tests start again, and one pair of each gets a new budget, as in any retest. That also happens if the only upgraded node is
merely restarted. A node that is killed requests nothing; a retest of the open pairs then has the same effect. A node that started in format 1 takes up to 10 s longer to stop without a quorum.

**Tests.** `test_budgets_of_format_1_have_the_layout_of_the_first_release` and `test_last_upgraded_node_requests_a_retest_of_the_receivers_that_it_saved`.
