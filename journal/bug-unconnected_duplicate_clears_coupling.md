# An unconnected duplicate process made a strong coupling uncoupled

Status: open

**Found by** an independent test of sweeps on real processes. A second process of a sender without `read_parameters` could not reach the cluster, and its trials overwrote each push. A coupling of 50 noise units was cleared.

**Cause.** Without a read-back the first process cannot see the writes, and the service learns of a process only when it connects.

**Fix.** A process reports, in its first `Hello`, for how long it has run trials. The leader saves that span, and the loop's pairs with evidence in it are measured again once the loop has a single process. Until then the earlier verdict stays on the map. As for any return, no push follows a cancelled sweep or one with a plan.

**Still open.** A process that never connects leaves no trace. Each message that any node gets is the same as for a sender whose push has no effect on any channel, and such a pair must be cleared. A lock for the whole machine would cover only one machine, and would refuse equal loop ids of two clusters. A process that loses its connection and keeps running is not reported either. The remedy is `read_parameters`.

**Cost.** A field with a default in `Hello`, the presence and `Absence`. A tuner that starts while it cannot reach the cluster causes one scan of its neighbours' verdicts.

**Tests.** `tests/coordinator/test_agent_reports.py`; its last test is expected to fail.
