# A node whose clock had stopped executed an old release

**Found** as the limit of [a fix](lost_close_releases_later_quarantine.md). A suspension can stop the monotonic clock, so the worker noticed no pause, and a release without `token` could free a later quarantine.

**Fix.** The cluster's service time continues. Until the worker has the new one, the later lease was granted in its future, so the release gets 409. Afterwards, the jump counts as a pause.
The request's time is taken before the store is read, since the jump can fall into that read.

**Cost.** For 30 s after the service time skips an outage of all nodes, a lease from after that outage needs its `token` too.

**Tests.** The last two in `tests/coordinator/test_quarantine_release.py`, in virtual time. No real machine was suspended.
