# Without `pidfd_getfd`, two ready and connected nodes accepted no write

**Found** by an independent test of the cluster on real processes. With etcd 3.5, the followers' link had healed, the
leader was cut off, and writes stopped for 23 to 25 s.

**Cause.** The followers' streams waited for TCP's next retransmission, because the node could not set
[timeouts](../../peer-timeouts.md) on etcd's sockets.

**Fix.** If the call is unavailable, etcd dials its peers through a proxy in the supervisor, whose own sockets have the
timeouts.

**Cost.** On such hosts Raft messages pass through Python. Accepted sockets still have no timeout, so a leader that had
filled its buffer for a follower can resume late; that follower's `/readyz` shows it.

**Failed.** The first version also routed etcd's connection from its JSON gateway to itself, so no node became ready.
`test_members_form_a_quorum_through_their_proxies` covers that.

**Test.** `test_dialed_connection_gets_timeout_through_proxy_without_the_system_call`.
