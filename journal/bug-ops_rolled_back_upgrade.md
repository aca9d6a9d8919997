# After an upgrade from f012e28 was rolled back half-way, no sweep ran again

**Found** by an independent test of backup, restore and recovery on real processes. The running sweep stalled, and the
driver failed on every later one.

**Cause.** Format 1 saved the budgets as a map, and f012e28 decodes only an array.

**Fix.** In format 1 the record has the budgets in the first layout, and the whole durable evidence in a field that old
nodes ignore. Later sweeps run again.

**Test.** `test_budgets_of_format_1_have_the_layout_of_the_first_release`.
`test_first_release_can_plan_the_open_pairs_of_format_1` shows the rest, and is expected to fail.

Status: open for the sweep that runs during the rollback. f012e28 ignores the later layout of a receiver's demand, so the
pairs that an upgraded node left open get no round, until the stall timeout or a cancellation ends them. Writing its
demands and its tests would need a copy of its detector, and tests of the wrong shape could make it clear pairs without evidence.
