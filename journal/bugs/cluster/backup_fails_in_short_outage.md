# A backup that started during a short outage failed

**Found** by an independent test of the operator's tools on real processes. It exited after 6 s of a 12 s outage.

**Cause.** Its first read was not retried.

**Fix.** It waits for the store like the later reads, and then writes its pin.

**Test.** `tests/cluster/test_interrupted_commands.py`.
