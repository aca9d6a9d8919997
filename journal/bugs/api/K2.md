# Many agents on one paused node need over 5 s for new sessions

Status: open from about 1,250 connections a worker.

**Found** by the history checker, with 1,192 agents on one worker.

**Cause.** Above 750 connections a worker, an idle agent waited 4.4 s, which left 0.6 s for its handshake.

**Fix.** Between 750 and 1,500 connections, the interval of the pongs grows in proportion, and each pong announces it. The agents of a silent worker then
leave at no more than 500 a second, which two workers accept. With 1,200, the last leaves after 3.8 s. This is measured in virtual time; the run was not repeated.

**Cost.** Such a worker sends up to 500 pongs a second, as one with 750 connections does. Agents of 7e6012e ignore the announcement, and wait 4.4 s.

**Why the rest stays.** The other workers' rate of handshakes bounds how early the agents may leave. [Leaving at 880 a second](../../failover.md#many-idle-agents-on-a-paused-node)
delayed the senders' releases. More workers or nodes avoid it.

**Tests.** `tests/api/test_keepalives.py`; the case of 1,500 connections is expected to fail.

## With 300 agents on a busy worker

**Found** in a campaign of 400 loops with all 42 faults (seed 8801, `--speed 100`, 8ca5887, 8 cores of a busy machine). After 3 of 30 faults of one node,
its 228 to 325 agents needed 5.1 to 5.8 s for new sessions. Every check of P1 to P7, guardrails and stops passed. The sweep was cancelled
after 64 plant hours, with one of 8,312 pairs open.

**Causes,** from the agents' messages. Elections, backoff and the start of a session (at most 0.3 s) were not among them. All three are in 7e6012e too.

| Where | Seconds | Why | Fix |
| --- | --- | --- | --- |
| Detection of a silent node | 4.4 instead of 2.8 | A worker served one of its 128 groups of pongs per wake-up, so on a busy event loop they came late, and agents pinged. The empty answer then read as an announcement of the longest interval. | A wake-up serves the groups that are due, up to 0.15 s. A ping has a payload, whose echo announces nothing. |
| The same, on a new connection | 4.4 | No pong had arrived yet. | One opens the connection. |
| The next node's accept queue | Up to 2.4 | Four handshakes per wake-up were 60 a second, not 250. | With up to 750 connections, a worker takes up to 25 while its queue is not empty. Larger workers keep 4, because [25 voided leases there](../../overload.md). |

**Measured** with only `pause` and `partition-outbound`, one run each, on 4 saturated cores of a machine whose load rose from 70 to 90 between them:

| Longest outage of sessions, s | Pauses | Detection in those | Partitions |
| --- | --- | --- | --- |
| Before | 4.1, 4.7, **7.3** | 3.8, 4.6, 4.6 | **5.7, 6.1, 5.2** |
| After | 3.4, 4.8, 3.9 | 3.0, 2.9, 3.0 | 4.3, 5.0, **5.4** |

So saturated cores can still miss the limit (K1). The second run also voided more leases (851 of 1,346 grants, against 569 of 1,279) and had slower reads.
One pair of runs does not separate that from the machine's load.

On 9 cores, the whole campaign then [passed](../../../docs/promises.md#measured-on-real-processes), with sessions out for at most 4.1 s.

**Tests.** `tests/api/test_busy_worker.py`, and `test_answer_to_a_ping_keeps_the_announced_interval` in `tests/api/test_keepalives.py`.
