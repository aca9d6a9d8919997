# A timed-out release freed a later quarantine, and two senders pushed

**Found by** an independent test of leases on real processes. A node was paused with an operator's release in its socket, and the
operator repeated it on another node. When the node resumed, the loop had a new quarantine with a live process, and the old request ended it.

**Cause.** A release named only the loop, and a node executed a change although its client had given up.

**Fix.** A node drops a change whose client has closed the connection, which also covers resets, resumptions and releases of stops. The
creation of a stop is exempt. A release can name the quarantine's `token`, and the CLI and the web map do, so a dialog that was left open cannot
free a later one either. A repeated write within one release frees no later lease.

**Tests.** `tests/coordinator/test_quarantine_release.py` and `tests/api/test_abandoned_changes.py`.
