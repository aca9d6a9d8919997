# A stop that nodes accepted without service time returned after its release

**Found by** fault schedule 3100279, the only failure among at least 280 from seed 3100000 at aaaa884. It passes at 7e6012e.
All nodes restarted without a quorum and acknowledged a stop. It was released once the quorum was back, but the sweep stayed
stopped. Schedule 5067 once ended in the same state.

**Cause.** Since [an acknowledged stop cannot vanish](acknowledged_stop_vanishes.md), only a
release that certainly followed a copy ends it. A node without service time could not date its copy, so one that it saved after
the release counted as a new request.

**Fix.** A copy has the time of the node's monotonic clock, and that clock's domain. A node that finds a release waits for its
service time, and converts the copy's time with the bound on the clocks' rates. That also dates a copy of an earlier timeline.
This alone did not fix the schedule, whose copy preceded the release by less than the clock's error of some seconds. So a release also asks
the other nodes for their copies, and writes a receipt for each one that its scope covers.

**Cost.** A release waits up to half a quorum timeout for a silent node. Two fields in the local file. A copy with a released id reaches the store only once its node has service time, and binds
that node meanwhile. If a node is unreachable at the release, and has rebooted since the request, the order is unknown, and the stop stays in force.

**Tests.** `test_release_ends_an_earlier_copy_from_a_node_without_service_time` and its opposite in `tests/coordinator/test_stop_durability.py`, and
`test_stop_that_nodes_accepted_without_service_time_stays_released` in `tests/simulation/test_fault_schedules.py`.
