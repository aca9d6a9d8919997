# A leader of 7e6012e plans no round for a sender with 8 parameters during an upgrade

Status: open

**Found by** an independent test of a rolling upgrade. A sweep started while the leader ran 7e6012e and the other two nodes were upgraded. In 2 of 2 runs
(25 and 90 s), no round was planned: the driver raised `IndexError` repeatedly, and the sweep showed no blocking reason. With 7 parameters, or with an
upgraded leader, rounds were planned. Recovery after the last node's upgrade was not tested.

**Cause.** The probes appended in 4eb3823 give such a sender 24, and upgraded nodes request indexes up to 23 whatever the leader's release.
`planning/rounds/demand.py` of 7e6012e has 16 keys per sender (`PROBE_KEY_COUNT`). From reading the code, an index that stays within its array aliases
a probe of the next sender.

**Tried.** Nothing.

**Test.** `test_requests_fit_the_probe_keys_of_the_released_planner` in `tests/detection/test_open_responses.py`. It checks the requested indexes, and does not run
7e6012e. A fix that depends on the nodes' releases must give the test a mixed cluster.
