# With a scraped read-back, the watchdog overwrote the controller that it had resumed, without end

**Found by** an independent test of the sidecar with a real Prometheus: 74 writes in 70 trials, and a lease that was never released.

**Cause.** The watchdog resumed the controller before a sample had confirmed its restore. Every later sample showed the controller's value.

**Fix.** It waits for that sample and for the dead agent's pending write, but not beyond the cap. After the resume, it does not repeat a restore that ends no push.
A restarted agent had the same fault, and waits likewise.

**Cost.** The controller stays paused for up to a scrape interval plus `max_apply_seconds` longer.

**Limit.** If the cap or an outage forces the resume while a push is unconfirmed, the return is repeated until a sample shows it, or two samples move away from it. A constant other value looks like a stuck actuator.

**Tests.** `test_watchdog_resumes_the_controller_after_a_sample_of_its_restore` and the two after it in `tests/agent/test_controller.py`.
