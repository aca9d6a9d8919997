# A paused node executed an old release whose client's close was lost

**Found by** an independent test of the [fix for abandoned releases](paused_node_releases_later_quarantine.md). The client lost its link
to the paused node after the request, so the connection looked open, and a release without a `token` freed a later quarantine.

**Fix.** A worker notices its own pauses of over 3 s. For 30 s after one, a release without a token gets 409 if the lease was granted
after the pause began. A token in the command would not cover other clients, and nodes of 0.3.0 refuse that field.

**Limit.** A suspension that also stops the monotonic clock has [its own entry](suspended_node_releases_later_quarantine.md).

**Tests.** `test_release_that_may_precede_the_lease_needs_its_token` and the next in `tests/coordinator/test_quarantine_release.py`.
