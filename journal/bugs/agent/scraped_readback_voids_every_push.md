# A read-back that was scraped less than twice a trial voided every push

**Found by** an independent test of the connectors on real processes. With a scrape every four trials, 6 of 6 experiments were void.

**Cause.** An edge had to be confirmed within half a trial, which such a source cannot do.

**Tried.** `vantra agent check` refused such a source. That named the cause, but the sender still got no verdict.

**Fix.** Once a sample has been older than a third of a trial, the planned moves of a hold count when `apply` returns. `SampleChecker` compares each sample with what had been
written at its time. A contradiction ends the hold, whose observation then ends at the last matching sample. A push counts only if a sample has shown it, or an earlier push of this process in
its direction, so an actuator that ignores writes clears nothing. The return from an aborted push, and that of a watchdog or a replacement, still waits for a sample. A loop
whose tuner records nothing begins its hold early enough for a sample of the values to restore.

**Cost.** A planned fall is proven by `apply` alone, as without a read-back: waiting for a scrape would keep the lease into the next sender's experiment. A writer that acts
only between two samples, or after a hold's last one, goes unnoticed. Without records, a hold is up to one scrape interval and a trial longer.

**Tests.** `tests/agent/test_scraped_readback.py`.
