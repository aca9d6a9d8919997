# With five nodes, a silent peer delayed the replacement of a slow leader by 5 s

**Found by** a reading of the check, and reproduced in virtual time. It waited for every peer's handshake.

**Fix.** It ends once enough peers for an election have answered.

**Test.** `test_silent_peer_does_not_delay_the_check` in `tests/cluster/test_slow_leader.py`.
