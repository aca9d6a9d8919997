# A resumed node brought back a released stop

**Found by** an independent test of stops on real processes, in 2 of 8 attempts. A client sent one stop id to every node while the Raft
leader's node was paused. The stop was saved and released, and was in force again after that node resumed.

**Cause.** The node read the old request from its socket, and its first write failed. It saved an acknowledged copy with the time of the
read, which followed the release, although no client received that answer.

**Fix.** A copy is acknowledged only if its client is still connected. Otherwise it takes effect unless its id was released. A request
whose write fails also gets 409 if the node has seen the release meanwhile.

**Remains, by design.** A client that is still waiting after the release, at a node that has not seen it, gets an acknowledgment, and
that stop stays in force.

**Tests.** `tests/api/test_abandoned_changes.py`, and `test_request_is_refused_if_its_node_sees_the_release_before_its_write_fails` in
`tests/coordinator/test_stop_durability.py`.
