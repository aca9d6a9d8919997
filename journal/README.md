# Design journal

One file for each design decision: the problem, the options with their numbers, and what failed. Figures are those of their
time; [docs/](../docs) has the current ones. An entry that a later one supersedes says so at its top. Diffs are rejected designs.

| subject | entries |
| --- | --- |
| Detection | [the test](cfar.md), [one model for screening](screening-model.md), [neighbours' curves](neighbor-curves.md), [a self-confirming noise scale](raw-scale.md), [deciding a test](test-decisions.md), [wrong clearances](wrong-clearances.md), [honest sizes](effect-sizes.md), [rare events and dead channels](idle-channels.md), [error codes](error-codes.md), [estimating a lag](lag-estimation.md), [other step responses](step-responses.md), [which push a verdict names](harmful-probe.md), [irregular responses](irregular-responses.md) |
| Detection, superseded | [lag bounds](lag-bound.md), [misses at `min_effect`](miss-rate.md), [the sender's phases](sender-phases.md) |
| Cost of a sweep | [held loop-hours](hold-cost.md), [planning rounds](round-planner.md), [cohorts and overloaded sweeps](round-cohorts.md) |
| Running a sweep | [the driver](sweep-driver.md), [the deadline](sweep-deadline.md), [estimates](sweep-estimate.md), [the end under faults](sweep-tail.md), [open pairs](sweep-completion.md), [the expected end](sweep-forecast.md), [unfinished pairs and later sweeps](sweep-carry-over.md), [the time of day](sweep-time-of-day.md) |
| Diagnosis and alerts | [diagnosis](diagnosis.md), [sustained checks](sustained-checks.md), [alerts across a failover](alerts.md), [stable alerts](stable-alerts.md) |
| Leases and plant safety | [fenced leases](fenced-leases.md), [proof of neutral](agent-proof-of-neutral.md), [read-back](agent-readback.md), [duplicate processes](duplicate-processes.md), [amplitudes](amplitude-recovery.md), [the latency of a stop](stop-latency.md), [holes in the promises](remaining-promise-holes.md) |
| The agent | [runtime](agent-runtime.md), [wheel](agent-wheel.md), [message rate](agent-message-rate.md), [Prometheus readings](prometheus-sample-times.md) |
| The cluster | [service time](service-time.md), [failover](failover.md), [member recovery](member-recovery.md), [peer timeouts](peer-timeouts.md), [the etcd client](etcd-client.md), [stale reads](etcd-stale-reads.md), [waits and bounds](coordinator-limits.md), [credentials](credentials.md) |
| Storage and the map | [the stored map](stored-map.md), [evidence outside etcd](evidence-store.md), [all effects](map-effects.md), [exports](api-export.md) |
| Scale | [40,000 loops](scale.md), [overload](overload.md), [latency while a node fails](failure-latency.md), [tail latency](etcd-latency.md), [bursts of grants](grant-bursts.md), [bursts of observations](observation-bursts.md), [memory](node-memory.md), [a million loops](million-loops.md) |
| Simulation | [virtual time](virtual-time-simulation.md), [run time](simulation-speed.md), [real processes](live-plant.md) |
| Fault tests | [fault schedules](fault-schedules.md), [tuner faults](tuner-faults.md), [the history checker](history-checker.md), [runs on unseen seeds](final-fault-runs.md), [the first release's runs](first-release-measurements.md) |
