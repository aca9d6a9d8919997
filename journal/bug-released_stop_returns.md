# A stop that nodes accepted without service time returns after its release

Status: open.

**Found by** fault schedule 3100279, the only failure among at least 280 from seed 3100000 at aaaa884. It passes at 7e6012e.
All nodes restarted without a quorum and acknowledged a stop. It was released once the quorum was back, but the sweep stayed
stopped. Schedule 5067 once ended in the same state, and was not traced.

**Cause**, from the calls and the code. Since [an acknowledged stop cannot vanish](bug-acknowledged_stop_vanishes.md), only a
release that certainly followed a copy ends it. A node without service time cannot date its copy, so one that it saves after
the release counts as a new request. The fault is on the safe side, and a second release ends the stop.

**Not tried.** The release could first collect the copies of every reachable node, and name them.

**Test.** `test_stop_that_nodes_accepted_without_service_time_stays_released` in `tests/simulation/test_fault_schedules.py`.
