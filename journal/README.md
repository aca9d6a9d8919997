# Design journal

One file for each design decision: the problem, the options with their numbers, and what failed. Figures are those of their
time; [docs/](../docs) has the current ones. An entry that a later one supersedes says so at its top. Diffs are rejected designs.
`generate_scenario.py`, `generate_varied_scenario.py`, `generate_contract_case.py`, `score_run.py` and `compute_fair_bound.py` are reference tools outside this repository.

| subject | entries |
| --- | --- |
| Detection | [the test](cfar.md), [one model for screening](screening-model.md), [neighbours' curves](neighbor-curves.md), [a self-confirming noise scale](raw-scale.md), [deciding a test](test-decisions.md), [wrong clearances](wrong-clearances.md), [honest sizes](effect-sizes.md), [rare events and dead channels](idle-channels.md), [error codes](error-codes.md), [estimating a lag](lag-estimation.md), [other step responses](step-responses.md), [which push a verdict names](harmful-probe.md), [irregular responses](irregular-responses.md), [washouts](washouts.md), [the rule on raw readings](raw-readings-rule.md), [composed plants](composed-plants.md), [a shared false-alarm budget](false-alarm-pool.md), [independent rules](independent-rules.md), [counters and levels](counters-and-levels.md), [the detector's speed](detector-speed.md), [spiky channels](spiky-noise-unit.md), [saturated channels](saturated-channels.md), [single pulses](single-pulses.md), [long pushes](long-pushes.md), [level changes](level-changes.md), [wrong sizes](wrong-sizes.md), [earlier error rates](error-rate-runs.md) |
| Detection, superseded | [lag bounds](lag-bound.md), [misses at `min_effect`](miss-rate.md), [the sender's phases](sender-phases.md) |
| Cost of a sweep | [where the time goes](sweep-time.md), [held loop-hours](hold-cost.md), [planning rounds](round-planner.md), [cohorts and overloaded sweeps](round-cohorts.md), [where the held time goes](held-time.md), [the account](held-time-account.md), [sizing trains](sizing-trains.md), [couplings first](couplings-first.md), [lock queues](lock-queues.md), [aligned trials](aligned-trials.md), [interleaved passes](interleaved-passes.md), [later sweeps](later-sweeps.md), [costs before washouts](earlier-sweep-costs.md), [shorter holds](shorter-holds.md), [saturated locks](saturated-locks.md), [held limits and mixed channels](limited-holds.md), [the cost at 40,000 loops](held-time-at-full-size.md), [cost in objectives](objective-cost.md) |
| Running a sweep | [the driver](sweep-driver.md), [the deadline](sweep-deadline.md), [estimates](sweep-estimate.md), [the end under faults](sweep-tail.md), [open pairs](sweep-completion.md), [the expected end](sweep-forecast.md), [unfinished pairs and later sweeps](sweep-carry-over.md), [the time of day](sweep-time-of-day.md), [estimates by planning](planned-estimates.md) |
| A changing fleet | [changes by loop](changing-fleet.md), [surviving evidence](changing-evidence.md), [simulated changes](simulated-fleet-changes.md), [credentials by owner](owner-credentials.md) |
| Diagnosis and alerts | [diagnosis](diagnosis.md), [sustained checks](sustained-checks.md), [alerts across a failover](alerts.md), [stable alerts](stable-alerts.md), [limits and raw readings](raw-limit-check.md), [shared tolerances](shared-tolerances.md), [joint checks](joint-checks.md), [investigating one loop](investigations.md), [screening after a sweep](screening.md) |
| Leases and plant safety | [fenced leases](fenced-leases.md), [proof of neutral](agent-proof-of-neutral.md), [read-back](agent-readback.md), [duplicate processes](duplicate-processes.md), [amplitudes](amplitude-recovery.md), [the latency of a stop](stop-latency.md), [holes in the promises](remaining-promise-holes.md) |
| The agent | [runtime](agent-runtime.md), [the actuator's state machine](actuator-state-machine.md), [wheel](agent-wheel.md), [message rate](agent-message-rate.md), [Prometheus readings](prometheus-sample-times.md) |
| The cluster | [service time](service-time.md), [failover](failover.md), [member recovery](member-recovery.md), [peer timeouts](peer-timeouts.md), [the etcd client](etcd-client.md), [stale reads](etcd-stale-reads.md), [waits and bounds](coordinator-limits.md), [credentials](credentials.md) |
| Storage and the map | [the stored map](stored-map.md), [evidence outside etcd](evidence-store.md), [all effects](map-effects.md), [exports](api-export.md), [migrations](upgrade-by-migration.md) |
| Scale | [40,000 loops](scale.md), [overload](overload.md), [latency while a node fails](failure-latency.md), [tail latency](etcd-latency.md), [bursts of grants](grant-bursts.md), [bursts of observations](observation-bursts.md), [memory](node-memory.md), [a million loops](million-loops.md), [40,000 and 100,000 loops](full-size.md), [partitions](partitions.md), [partitions on separate machines](full-size-partitions.md), [figures with one planner](one-planner-figures.md), [partition owners](partition-owners.md), [borders](border-costs.md), [routed agents](routed-agents.md), [a node's throughput](node-throughput.md), [150,000 loops](full-size-150000.md), [guardrail storms](guardrail-storms.md), [slow disks](slow-disks.md), [slow links](slow-links.md), [a limit on tests](test-count-limit.md), [data groups](data-groups.md), [their operation](group-operations.md), [584,000 loops on one machine](largest-fleet.md), [spacing rounds](round-spacing.md), [groups on separate machines](full-size-data-groups.md), [moving borders](moving-borders.md), [batches of leases](lease-batches.md), [workers with thousands of agents](slow-workers.md), [the second sweep of 40,000](full-size-40000.md), [500,000 loops](full-size-500000.md) |
| Simulation | [virtual time](virtual-time-simulation.md), [run time](simulation-speed.md), [real processes](live-plant.md) |
| Fault tests | [fault schedules](fault-schedules.md), [tuner faults](tuner-faults.md), [the history checker](history-checker.md), [runs on unseen seeds](final-fault-runs.md), [the first release's runs](first-release-measurements.md) |
| Independent checks | [partitions and the shared budget](independent-check-partitions-and-pool.md), [raw readings, guardrails and commands](independent-check-raw-readings.md), [confirmations, teams and counters](independent-check-confirmations-and-teams.md), [data groups and the screening](independent-check-data-groups.md), [leases and borders](independent-check-leases-and-borders.md), [infrastructure plants](infrastructure-plants.md) |

## Bugs

One file for each: who found it, its cause, the fix or the attempts, and its test.

### Open

| name | bug |
| --- | --- |
| [churn_delays_cancellation](bugs/sweeps/churn_delays_cancellation.md) | Frequent fleet changes keep a large sweep from finishing its cancellation |
| [costly_carried_pairs_finish_last](bugs/sweeps/costly_carried_pairs_finish_last.md) | A sweep decides cheap pairs before the costly ones that it continues |
| [delayed_first_timeouts_cleared](bugs/detection/delayed_first_timeouts_cleared.md) | Timeouts that appear long after a push are cleared on a channel that has shown none |
| [K1](bugs/agent/K1.md) | On overloaded cores, failover, guardrails and stops exceed their time limits |
| [K2](bugs/api/K2.md) | Many agents on one paused node need over 5 s for new sessions |
| [K5](bugs/agent/K5.md) | A second writer at an edge went unnoticed |
| [K7](bugs/agent/K7.md) | Without `limits`, the agent applies whatever extremes an operator configures |
| [K10](bugs/cluster/K10.md) | A second failure while a restarted node is a learner loses the quorum |
| [K15](bugs/api/K15.md) | A revoked credential can make emergency stops on an isolated node that lost its disk |
| [N2](bugs/sweeps/N2.md) | No sweep of 20,000 or more loops was seen to end |
| [N3](bugs/sweeps/N3.md) | Under constant faults, a pair that needs a time of day loses all of its attempts |
| [N4](bugs/detection/N4.md) | Many cleared pairs can reopen late in a sweep |
| [N5](bugs/detection/N5.md) | Slow, noisy channels and crowded fleets leave pairs open after a week |
| [N6](bugs/detection/N6.md) | Pairs end as `held_fraction` or `unknown_lag` |
| [N7](bugs/detection/N7.md) | Some kinds of sensor leave pairs without a verdict |
| [release_beyond_washout_cleared](bugs/detection/release_beyond_washout_cleared.md) | A response that outlasts a washout, and that the sender's trials keep on, is cleared |
| [removed_host_serves_external_etcd](bugs/cluster/removed_host_serves_external_etcd.md) | With an existing etcd, a replaced host served under its successor's name |
| [replaced_key_is_accepted_again](bugs/cluster/replaced_key_is_accepted_again.md) | A replaced signing key is accepted again on a node with current data |
| [scraped_readback_delays_resume_after_stop](bugs/agent/scraped_readback_delays_resume_after_stop.md) | With a scraped read-back, trials resumed late after a stop |
| [small_gain_change_restarts_removed_alert](bugs/map/small_gain_change_restarts_removed_alert.md) | A small rise of the gain outdated a safe limit and restarted its alert |
| [small_late_release_cleared](bugs/detection/small_late_release_cleared.md) | A late release below 10 noise units was cleared with a bound below its size |
| [adjacent_codes_shrink_quantum](bugs/detection/adjacent_codes_shrink_quantum.md) | A hold of the codes -1 and 0 can shrink the quantum of a coarse sensor |
| [raw_rule_preempts_late_release](bugs/detection/raw_rule_preempts_late_release.md) | Under a short cap, the raw rule can take a late release for another probe's response |
| [stale_sample_overrides_unrecorded_write](bugs/agent/stale_sample_overrides_unrecorded_write.md) | A ramp back from a scraped sample can move a loop toward the push, over a write that nobody recorded |
| [two_part_release_missized](bugs/detection/two_part_release_missized.md) | A push with an immediate part and a late release is sized beyond its error |
| [unchecked_damage_is_copied](bugs/cluster/unchecked_damage_is_copied.md) | A flipped bit without a checksum can spread from etcd's leader |
| [unconnected_duplicate_clears_coupling](bugs/safety/unconnected_duplicate_clears_coupling.md) | An unconnected duplicate process made a strong coupling uncoupled |
| [veto_blocks_slow_channel](bugs/sweeps/veto_blocks_slow_channel.md) | A periodic veto leaves the pairs of a slow channel undecided |
| [W1](bugs/detection/W1.md) | A delayed channel that never settles kept too large a noise unit |
| [W4](bugs/detection/W4.md) | A response with a slow part is sized beyond its errors |
| [W5](bugs/detection/W5.md) | A large coupling that is active in only some experiments can be cleared |
| [W9](bugs/detection/W9.md) | A response that needs a longer push than screening uses is cleared |
| [W12](bugs/diagnosis/W12.md) | A neighbour without a log shifts a baseline, and small slow parts counted as harmless |
| [W13](bugs/sweeps/W13.md) | One noisy round raised a deadline warning, and the expected end can be several times off |

### Fixed

Each component has an index: [agent](bugs/agent/README.md), [api](bugs/api/README.md), [cluster](bugs/cluster/README.md), [detection](bugs/detection/README.md), [diagnosis](bugs/diagnosis/README.md), [map](bugs/map/README.md), [safety](bugs/safety/README.md), [sidecar](bugs/sidecar/README.md), [simulation](bugs/simulation/README.md), [sweeps](bugs/sweeps/README.md).
