# An unconnected duplicate process made a strong coupling uncoupled

Status: open

**Found by** an independent test of sweeps on real processes. A second process of a sender without `read_parameters` could not reach the cluster, and its trials overwrote each push. A coupling of 50 noise units was cleared.

**Cause.** Without a read-back the first process cannot see the writes, and the service learns of a process only when it connects.

**Fix.** A process reports, in its first `Hello`, for how long it has run trials. The leader saves that span, and the loop's pairs with evidence in it are measured again once the loop has a single process. Until then the earlier verdict stays on the map. As for any return, no push follows a cancelled sweep or one with a plan.

A process that has run trials after losing its session reports that time too. It counts if another process of the loop [has been connected since](reconnected_duplicate_keeps_verdict.md), so a single process that reconnects causes no retest.

On one machine, a process that runs trials without a session binds an abstract socket, named after the loop and the cluster's CA certificate, or else the credential. An agent without a read-back looks for it once a trial during a hold, and ends the hold. The loop's id alone would confuse two clusters.

**Still open.** A process in another network namespace that never connects leaves no trace. Each message that any node gets is the same as for a sender whose push has no effect on any channel, and such a pair must be cleared. So does one with another credential and no `ca_file`. The remedy is `read_parameters`.

**Tried: the sender's own channels.** In ideal sweeps of 3 loops with ten kinds of noise, a second writer undid every push of one loop, or kept exploring, from the second sweep on. That loop's own lag, which the first sweep had verified, was then missing in 40 of 40 runs, and in none of 80 other loops.
So the evidence exists where a loop moves its own channel and has had one sound sweep. It is not used: it lies in the sender's state as a receiver, and would have to withdraw the clearances of all other receivers. It also shows neither a duplicate from the first sweep on, nor the single writes of [K5](../agent/K5.md).

**Cost.** Fields with defaults in `Hello`, the presence and `Absence`. A tuner that starts while it cannot reach the cluster causes one scan of its neighbours' verdicts.

**Tests.** `tests/agent/test_local_duplicates.py` and `tests/coordinator/test_agent_reports.py`, where `test_process_that_never_connects_clears_no_coupling_without_a_readback` is expected to fail.
