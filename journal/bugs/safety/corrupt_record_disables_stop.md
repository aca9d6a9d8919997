# A corrupt epoch record disabled emergency stops

**Found** by an independent test of the operator's tools on real processes: the worker exited a second after each start,
and accepted 2 of 89 stops.

**Cause.** The election decoded the epoch and time records in the worker's main task group, without a handler. So did the
followers of the fleet and of the rounds.

**Fix.** Each logs the record and waits, and the node is not ready meanwhile. The election must tell a corrupt record from an absent one,
or a leader would start a new epoch without the quarantines of a restore. A failed node with a corrupt heartbeat was never removed, and now is.

**Tests.** `test_stop_works_while_a_record_needs_a_restore`, `test_corrupt_heartbeat_of_a_failed_node_is_removed`.
