# Workers with thousands of agents

## The problem

At [150,000 loops](full-size-data-groups.md#150000-loops-in-real-time), agents left nodes that had lost 40% of their time, and only 60% of a lost node's agents were back after 30 s.
At 500,000 loops, cd92071e collapsed before its first hold: all workers were saturated by reconnections, and half of the fleet was offline. We found several feedback loops.

| cause | change | gain alone |
| --- | --- | --- |
| A stall shifted the schedule of pongs, so one of 0.3 s made **every** agent ping. Each ping then asked for eight more pongs. | The schedule outlasts a stall, and an idle agent's ping asks for nothing. | A worker that is stopped 40% of the time uses 0.19 cores instead of 0.30. |
| Each poll of the stops rebuilt the departed processes of the whole fleet. | They expire from a queue. | 6% of an idle worker's profile at 500,000 loops, and 25% during the collapse |
| Each deadline of an offline guardrail rebuilt all others, and reviewed every guarded resource. | A heap, and only that loop's resources | 5% during the collapse |
| Every worker applies every change of presence, which was 11% to 14% of its profile. | No intermediate sets and lists, and no second copy of the process ids | A move takes 12 µs instead of 30, a rest 6.5 instead of 14, and a loop 362 bytes instead of 434. |
| 5,000 closed sockets started a full garbage collection, 400 s later. | Above 1,500 connections, only a peak resident size that has grown by 25% starts one. | See below. |
| aiohttp's heartbeat restarted a timer for each frame, pinged every 15 s, and kept each closed socket for 60 s. | One scan pings silent agents, on a large worker every 50 s. A closed socket is freed after 10 s. | With a cheaper check of the acknowledgements, an idle worker uses 0.13 and 0.15 cores, against 0.26 and 0.29. Under stalls it uses 0.10 to 0.14. |
| A process of agents started thousands of handshakes, which all timed out. | At most 128, or 16 for each endpoint | Tested only for its bound |
| Agents returned to a starved node after 15 s, and were moved at a fixed rate. | On a node of their route they stay 15 s for each 250 sessions. A late worker pauses its moves. | Not measured |

The figures of single workers are from `benchmarks/scale/measure_idle_agents.py`, with 5,000 agents over TLS and one core of a busy machine. Those of presence are from 200,000 loops in one process.

## The collection

The first routing of a fleet closes nearly all sockets of every worker within four minutes. The collapse began 400 s after that, which is the collection's wait for a gap between rounds.
One takes 0.24 s for 2,000 connections, so we estimate over a second with 5,700 and the fleet's indexes, and twice that on a starved machine. Agents leave after a stall of 1.4 s, and their closed sockets start the next one.
**That it was the trigger is inferred from these times.** After 2,000 reconnections, a collection found only 266 KB, because closed sockets are freed by their reference counts.

## A cold start

With the first of those changes, 500,000 agents that connected at once still never finished. Each worker spent half of its time on the others' presence, so its heartbeats were late, and it ended all of its sessions.
In a further attempt, one slow etcd member had the same effect. The following changes have tests, but [did not suffice](#the-outcome-at-500000-loops):

| change | reason |
| --- | --- |
| From 40,000 loops on, late answers end only the sessions of loops with a guardrail. | A move helps only a worker that is cut off, and its requests fail. But senders on other workers would push while a lagging one delays an alarm. |
| Presence is applied in slices of 50 ms. | Reading a buffered watch never yields. Shorter slices would let alarms fall behind while the heartbeats look timely. |
| A worker publishes at most once in 4 ms for each worker of the cluster. | The interval followed the loops that were online. With few, 88 workers wrote 880 transactions a second, each to 110 watches. |
| The cluster's limit on handshakes exempts a worker's first 500. | On 25 nodes it is 60 a second, so a failover's 417 would take 7 s. |
| After two slow failures, an agent pauses for up to 16 s between nodes. | It tried all 25 without a pause. A refused connection does not count, so a stopped node costs nothing. |

Each process also probed every etcd twice a second. An answered request now postpones the probe, which we estimate at a sixth of the control etcd's requests.

We first kept the sessions only if the worker's own event loop was late. That missed the slow member, and kept the guardrails too.

After a restart of all nodes, no worker loaded its state within 150 s. Presence came in pages of 18 MB, and each timeout started it, or the fleet's snapshot, again.
A failed page or chunk is now repeated, and a page of presence has 128 keys. We had 80 clients load 25 MB of each from one etcd, all on one core: **none finished within 130 s before, and all finish within 66 s.** With 30 clients it took 30 and 24 s.

## The outcome at 500,000 loops

**These changes do not make 500,000 loops survive a fault or a restart.** Each row is one run on 25 nodes.

| commit | result |
| --- | --- |
| a429ae44, with the first table's changes | It held 287,000 loops for 15 minutes, with a median grant of 25 ms and a p99 of 90 to 1,000 ms. Then one node was cut off, and the whole fleet lost its sessions within 60 s. The control etcd went from 1.9 to 3.6 cores, and heartbeats were late everywhere. |
| 4ac33ee6, with those for the cold start, and agents of a429ae44 | After a restart of all nodes, the workers now loaded their state. But after 6 minutes only about half of the agents were connected, workers kept losing their quorum, and operators could not connect. The control etcd used 3.9 cores. |

The likely limit is that the control etcd sends every change of presence to all 110 processes. Cheaper and rarer updates only postpone that; a worker would have to watch its own partitions' loops alone.
A failover with the later changes, and the agents' pauses, were not run at this size.

## What it costs

A worker with over 1,500 connections notices a stopped agent process after 60 s instead of 15 to 30. A lost machine is still noticed by TCP within 4.3 s, and a silent guardrail after two trials.

## A reconnection

After a pause of 5 s, all 5,000 agents were back on that worker within 24 s, at 3.3 ms each. TLS is a quarter of that, and the rest is spread over aiohttp, the session and presence.
Without session tickets, the server's part of a handshake takes 0.43 ms instead of 0.51. So a worker that takes 670 agents needs 3 s after their 4.4 s of detection, on a whole core.

Three nodes with 2,000 agents each shared three cores with the load. A paused node's agents all had a new connection after 8 s, against 10 s at cd92071e. That is one run each, sampled every 2 s.

## Not built

- **Fewer pongs.** They are most of an idle worker's time, mainly in the kernel and in TLS. Their interval follows from the failover within 5 s, and TCP's own keepalives would not notice a paused node.
- **Pongs from a thread.** A TLS connection is not thread-safe, and a worker that answers no request should lose its senders.
- **A cheaper analysis in the worker.** An observation itself costs a worker 4.4 ms in `benchmarks/observation_burst.py`. So the 33 ms of the run on five nodes were mostly the agents' connections and the readers, each of whose reads is a request to every store.
- **Three steps of analyses for each turn of the event loop** ([the diff](turn-limiter.diff)). In that benchmark, the p99 of grants during a burst of 500 observations was 87, 62 and 69 ms with it, and 141 and 49 without. That is within the noise.
