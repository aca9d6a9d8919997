# Of two acknowledged stops with one id, one scope was lost

**Found by** an independent test of leases and stops on real processes. Two nodes without a quorum accepted one id for different
resources. Afterwards only one resource was stopped.

**Cause.** A node deleted its copy if the store had any stop with that id.

**Fix.** A copy is merged into the stored stop by compare-and-swap, and each worker enforces the union of the store's scope and
its copies'. A forwarded stop is never refused for its scope. A release records its resources, and ends no copy beyond them.

**Test.** `tests/coordinator/test_stop_durability.py`, and the schedule `stops_across_partition` in
`tests/simulation/test_safety_schedules.py`.
