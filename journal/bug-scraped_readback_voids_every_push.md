# A read-back that was scraped too rarely passed the check, and voided every push

Status: open. The check of the wiring names the cause, but such a sender still gets no verdict.

**Found by** an independent test of the connectors on real processes. With a scrape every four trials, 6 of 6 experiments were void.

**Cause.** An edge must be confirmed within half a trial, which such a source cannot do. The check read once, and ignored the sample's date.

**Fix.** `vantra agent check` waits until the sample is half a trial old, and fails unless a newer one has replaced it. Such a loop still gets no verdict as a sender: counting edges that no reading has confirmed would give up what the read-back is for.

**Cost.** The check takes up to half a trial longer.

**Tests.** `tests/agent/test_sidecar_check.py::test_readback_that_is_scraped_too_rarely_is_an_error`.
