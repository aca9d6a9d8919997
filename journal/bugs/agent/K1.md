# On overloaded cores, failover, guardrails and stops exceed their time limits

Status: open for failover and stops. Fixed for guardrails.

**Found by** the history checker (seed 870), on cores that a large sweep shared. On 8 reserved cores it passed.

**Cause.** Not traced in that run. Alarms and stops pass through the store and two workers, and nothing bounded their delay if
those got no CPU. The push then lasted until its lease expired, up to 90 s.

**Fix.** A worker reads the amplitudes of its guarded pushes twice a trial, so no stalled watch delays a violation. And each reply to a lease request
is an all-clear for one trial, at least 10.8 s, after which the sender ends a guarded push by itself. Agents of 7e6012e ignore that field.

**Cost.** A guarded push sends a renewal every 5 s instead of every 36, and causes a write every 25 s. An outage of over 10 s at its sender voids it.
Each worker with such a push makes two reads a trial.

**Why the rest stays.** A worker without CPU accepts no stop and no session, and a tuner without CPU writes nothing. An all-clear for every push would bound
stops too, but would void each push in an outage of 10 s, which unguarded pushes survive.

**Tests.** `test_push_ends_without_a_fresh_all_clear` in `tests/agent/test_pushes.py`, and `test_push_ends_within_one_trial_although_its_worker_gets_alarms_late`.
`test_unguarded_push_ends_within_one_trial_of_a_stop_that_its_starved_worker_misses` is expected to fail.
