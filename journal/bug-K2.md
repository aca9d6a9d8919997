# Many agents on one paused node need over 5 s for new sessions

Status: open from about 1,250 connections a worker.

**Found** by the history checker, with 1,192 agents on one worker.

**Cause.** Above 750 connections a worker, an idle agent waited 4.4 s, which left 0.6 s for its handshake.

**Fix.** Between 750 and 1,500 connections, the interval of the pongs grows in proportion, and each pong announces it. The agents of a silent worker then
leave at no more than 500 a second, which two workers accept. With 1,200, the last leaves after 3.8 s. This is measured in virtual time; the run was not repeated.

**Cost.** Such a worker sends up to 500 pongs a second, as one with 750 connections does. Agents of 7e6012e ignore the announcement, and wait 4.4 s.

**Why the rest stays.** The other workers' rate of handshakes bounds how early the agents may leave. [Leaving at 880 a second](failover.md#many-idle-agents-on-a-paused-node)
delayed the senders' releases. More workers or nodes avoid it.

**Tests.** `tests/api/test_keepalives.py`; the case of 1,500 connections is expected to fail.

**Seen again** in a campaign of 400 loops with all 42 faults (seed 8801, `--speed 100`, 8ca5887, 8 cores of a busy machine). After 3 of 30 faults of one node,
its 228 to 325 agents needed 5.1 to 5.8 s for new sessions. That is not traced. Every check of P1 to P7, guardrails and stops passed. The sweep was cancelled
after 64 plant hours, with one of 8,312 pairs open.
