# A removed host that ran 0.3.0 added voters

**Found** as the limit of [a fix](removed_hosts_admit_each_other.md). That release compares no hosts before it rejoins. The nodes removed its voters within 10 s, but a crash in that time ended the quorum.

**Fix.** 0.3.0 does not rejoin while another node reports a rejoin. So the nodes report one, and a pending restore, to a supervisor that announces no check of its own
and whose certificate is for no configured name and host.

**Rejected.** etcd's `--client-cert-allowed-hostname` needs new certificates on all nodes at once.

**Limit.** A host that keeps its name and machine, and changes only its ports, has a matching certificate. The removal within 10 s remains for it.

**Test.** `test_removed_host_without_its_own_check_is_told_to_wait` in `tests/cluster/test_removed_hosts.py`.
