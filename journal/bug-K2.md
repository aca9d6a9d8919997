# Many agents on one paused node need over 5 s for new sessions

Status: open

**Found** by the history checker, with 1,192 agents on one worker.

**Why it stays.** Above 750 connections a worker, an idle agent waits 4.4 s, which leaves 0.6 s for its handshake.
[Earlier detection was built and failed](failover.md#many-idle-agents-on-a-paused-node): the handshakes then delayed
senders' releases. No further attempt was made. More workers or nodes avoid it.

**Test.** `test_idle_agents_leave_a_worker_with_many_connections_in_time`, expected to fail.
