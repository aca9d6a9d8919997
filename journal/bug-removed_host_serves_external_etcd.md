# With an existing etcd, a replaced host serves under its successor's name

Status: open

**Found by** an independent test of the manual's change of hosts. No wrong verdict was seen.

**Cause.** Such nodes exchange no reports, so none learns another's list of hosts.

**Not built, for lack of time.** Reports would need a port that these clusters have not opened. A list of hosts in the store needs a rule for who may replace it.

**Test.** `test_replaced_host_of_an_external_etcd_runs_no_worker` in `tests/cluster/test_removed_hosts.py` is expected to fail.
