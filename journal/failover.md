# Failover while another node starts

## Problem

The [history checker](history-checker.md) measured 5.02 s without a session and 4.89 s without reads, against a limit of 5 s.
Its three slowest failovers all came 12 s after another node's restart. The logs show three causes:

1. **Start-up took 11.6 to 15.4 s:** 3 s for the supervisor, 4 to 6 s for a process that only loaded the kernels from their
   cache, and 4.4 to 6.4 s for the workers. One read outage of 4.85 s was simply the rest of that time.
2. **A new worker needs a leader for the service time.** The failed node had the leader. The worker had a quorum after 1.4 s,
   but refused reads until an election ended after 4.8 s.
3. **An agent could not tell such a worker from a slow one,** and waited up to 5 s for its `Welcome`. The third node was
   serving within 1.4 s.

On paper the worst case was 3 s of detection, 0.4 s of spread and 5.1 s of waiting: 8.5 s. A second chain had not occurred yet:
an agent that is rebalanced toward a paused node waited 3 to 6 s before it tried the next one.
[coordinator-limits.md](coordinator-limits.md#failover) has today's chains.

## Options

| Option | Result |
| --- | --- |
| Shorter timeouts for pings, the quorum or etcd's election | Not built. A large cluster has pauses of 0.8 s, and no cause above is a timeout that is too long. |
| An unready worker closes the session after its stops | Not built. An agent that reaches only that node would miss later stops while it waits for the others. |
| **`NotReady`; the agent keeps that session until the next is open** | Chosen. Retries wait for up to 0, 1, 4, 9 and 10 s, so an outage of all nodes causes no storm of handshakes. |
| **Map reads without the service time** | Chosen. They never used it. |
| **No spread after a ping timeout** | Chosen. Keepalives have already spread those agents over 1.9 s. It saves 0.3 s. |
| A hedge after 0.5 s, then after 1.5 s, in small fleets | Failed. With one core a node, hedges added to the handshakes in progress: sessions took up to 7.3 and 6.1 s. |
| **A hedge after 1 s, only after `Rebalance`** | Chosen. The reconnection of a failed node's agents hedges as before. Not measured alone. |
| A file lock instead of the kernel process; all workers start at once | Start-up took 7.6 to 12 s on separate machines. But the workers took the cores of the member, which voted after 1.2 to 3.9 s instead of 1.1 s after a power loss. |
| **The same, but further workers wait up to 4 s for the member's vote** | Chosen. With one core a node, the member votes after 0.6 to 1.5 s, against 1.0 to 3.1 s without the wait. |

## Separate machines

One run at 68f1bd3, before the `Rebalance` hint and the wait for the vote: three nodes of 4 virtual cores with 3 workers
each, etcd 3.5.30, 400 loops at speed 100. The earlier run was on other machines. Cells are the longest outage in seconds.

| Fault | Count | Reads | Grants | Sessions | Before (690481d): reads, sessions |
| --- | --- | --- | --- | --- | --- |
| Power loss, 12 s after the previous repair | 7 | 1.8 | 1.9 | 2.4 | 4.9, 5.02 |
| Pause | 3 | 1.6 | 2.0 | 3.2 | 1.3, 4.6 |
| Partition from all, or from the other nodes | 6 | 1.7 | 3.3 | 3.3 | 1.6, 3.5 |
| Power loss 7 s after a restart, once that member voted | 3 | 4.0 | 1.4 | 2.6 | not run |
| The same, while it was still a learner | 2 | **13.1** | 2.0 | **31.7** | not run |

The last row fails the check. Two of three members had no vote, so there was no quorum until the node returned, and the two
outages merged for some agents. It led to the wait for the vote, which has not run on separate machines.

## One machine

The checker's campaign with 400 loops at speed 20 and 3 workers a node, plus a fault that hits the leader's node shortly after
another node's restart. 83c09ee and b5a1248 ran alternately on a shared 32-core machine at load averages of 30 to 90.
Each figure is one run's longest outage, except for the start-up.

| Case | Figure | Before | After |
| --- | --- | --- | --- |
| A fault 3 s after a restart | Reads | 4.9, **5.02** | 2.3, 1.5 |
| | Sessions | 4.7, 4.9 | 3.1, 3.1 |
| | Start-up | 4.9 to 7.1 | 2.0 to 5.0 |
| Pause of each node | Sessions | 3.5, 3.7 | 3.5, 3.1 |
| Partition of each node from the others | Sessions | 4.2, 3.9 | 3.6, 3.5 |
| Each node pinned to one shared core; a fault 8 or 10 s after a restart | Reads | **6.5, 9.3, 11.6** | 2.8, 1.9, 4.6 |
| | Sessions | **5.2, 8.5, 10.8** | 4.5, **5.3, 6.1** |
| The same; a fault as soon as the member votes | Reads | **9.8, 15.0, 13.5** | **5.6, 6.1**, 4.1 |

## A node that sends but does not receive

Under `partition-inbound`, idle agents needed up to 6.8 s for a new session. An unsolicited pong reached them after the fault, and restarted their 4.4 s.
The node closed its sessions after 2.7 s, but the close frame never left: after a retransmission timeout, TCP sends only the oldest unacknowledged segment.

| Option | Cost at 40,000 idle loops (calculated) | Result |
| --- | --- | --- |
| The agent counts only answers to its own pings | 12,500 pings a second, each a wake-up, a read and a write | Not built. Agents of earlier releases would stay slow. |
| A pong states the age of the last TCP acknowledgement | Twice the pongs | Not built, for the same reason. |
| `TCP_USER_TIMEOUT` on the node | None | Not built: it drops the connection without telling the agent. |
| **The node sends an RST if a pong is unacknowledged after 1.2 s** | One `getsockopt` per pong, and no packet | Chosen. Kernels acknowledge, so a busy worker or agent loses no session. |

The last pong leaves 3.04 s after the fault at the latest, so the bound is 4.24 s plus 0.4 s of spread. With 400 loops (seed 840) at speed 100,
sessions were out for 3.7, 3.9 and 3.5 s on the three nodes, against 6.6 to 6.8 s. If the RST is lost too, the agent's own timeout applies as before.

## Many idle agents on a paused node

A campaign of 1,500 loops (seed 852, 53ef262) on 8 cores **failed the check of failovers** in one of nine faults. Two earlier pauses had left 1,192 agents on the third node.
After its pause, they had all closed their connections within 4.7 s, but 89 needed over 5 s for a new session, at most 5.15 s. An idle agent's 4.4 s leave 0.6 s for its handshake.

| Option | Result |
| --- | --- |
| 0.8 s instead of 1.2 for an idle agent's pong | Not built. A large worker's stalls of a second would then cost sessions. |
| A worker with up to 1,500 connections sends twice the pongs, and says so in their payload. Its idle agents leave after 2.8 s. | Failed. With 1,333 a worker, the p99 of releases in a pause rose from 0.87, 0.80 and 0.82 s to 1.78, 1.49 and 1.31, and one run had 188 unanswered requests for a grant instead of 21 to 28. Presumably senders queued behind the 880 handshakes a second and worker. The [runs](failure-latency.md#the-slow-reads) had other changes too. |
| **The same up to 750 connections** | Chosen. That is at most 500 handshakes a second, which two workers accept. It is tested in virtual time; **neither run was repeated with it**. |

## What remains

- Above 750 connections a worker, and with agents of earlier releases, the 4.4 s remain. A campaign has one worker a node by default, so the one above **may still fail**.
- On pinned cores, 300 to 400 handshakes take 2 to 3 s. A campaign there without restarts before its faults also had sessions
  out for over 5 s in 5 of 12 faults, at most 6.7 s.
- Reads are measured on every other node, so a node that does not listen yet counts. Start-up is now mostly Python's imports.
- In the earlier run on separate machines, 3 of 8 learners took 7.3 to 7.8 s to vote. The cause is unknown.
- If etcd's election exceeds 2.7 s, every worker closes its sessions. An agent that then waits on a starting worker can
  need about 7 s (calculated).
- The first local run reported outages of 50 s that had not occurred. The message log recorded the closing of an unused second
  connection, which the checker read as the end of the session. A connection is now logged from its first message on.
