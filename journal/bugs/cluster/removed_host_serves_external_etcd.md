# With an existing etcd, a replaced host served under its successor's name

Status: open for a removed host that runs 0.3.0 or reaches no remaining host. Fixed for an existing etcd.

**Found by** an independent test of the manual's change of hosts. No wrong verdict was seen.

**Cause.** Nodes on an existing etcd exchange no reports, so none learned another's list of hosts.

**Fix.** A change of hosts is a restore, so `vantra restore` saves the hosts and the expiry of its node's certificate. A node runs no worker while that list lacks it and its own
certificate is older. A host that was added later without a restore has a newer certificate, and runs.

**Rejected.** If each node published its list and the newest won, an abandoned host with a newer directory would end the workers of a cluster that returned to its earlier hosts.

**Cost.** One read a second on each such node. If that read is slower than a worker's start, the worker runs until it returns.

**Why the rest stays.** Removed hosts that reach no remaining host see exactly what a current majority sees in a partition, and that must keep serving.
A node of 0.3.0 has no check, so etcd would have to refuse its certificate. No node knows that certificate's serial number for a revocation list. A required name for each list of hosts
would refuse every certificate that was issued before it, and so end the renewal of one node at a time.

**Tests.** `test_only_the_replaced_host_of_an_external_etcd_runs_no_worker` in `tests/cluster/test_removed_hosts.py`, and the two expected failures after it.
