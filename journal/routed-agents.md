# Routed agents, and what a worker loads

[docs/partitions.md](../docs/partitions.md#routed-agents) describes the result, and [docs/scale.md](../docs/scale.md#one-worker-against-the-fleets-size) has the current figures.
Each figure here is one run on three cores of a busy machine.

## Problem

Every worker held the whole fleet, all rounds, all presence and all couplings: [278 MB at 100,000 loops](full-size.md). The plan was a worker that loads only its partitions and their neighbours.
Reading the code showed that the size of those copies mattered less than the work for each event:

| event | what each worker did | now |
| --- | --- | --- |
| A fleet change | It copied the index of the loops, two of the resources and up to 13 histories, and visited every session. | A version shares its unchanged entries. |
| A round | It kept its own copy of those indexes, and scanned all loops at its end. With a version older than the last round's, it loaded the whole snapshot again. | It starts from the nearest earlier version in memory. |
| A connection or a rest | The writer rewrote a shard of about 150 loops, which every worker decoded. | A large worker logs its changes. |
| A snapshot or a whole fleet | One call held the interpreter lock for 1 to 2 s at 175,000 loops. | Batches |

## What is scoped

| data | a worker at 500,000 loops | decision |
| --- | --- | --- |
| Fleet | 530 MB | Whole. Validation, stops by resource, owners and every read of the map use it, on any node. |
| Presence | 170 to 200 MB | Whole. A grant then knows every guardrail by construction, and a node without a quorum knows which processes must confirm a stop. |
| Rounds | 60 MB, with 12% of them loaded | Scoped. A first round takes 515 bytes a loop when it is loaded. |
| Couplings | 325 MB; 620 before their rows were compressed | Whole, because the rankings cover the fleet. |

Five such processes take 6.6 GB without their agents, the analyses and etcd. So partial fleets were not built: they need every route to forward its request.
They would be the next step beyond 500,000 loops, or if a node with its agents exceeds 12 GB. **No run with that many agents is recorded here.**

A round that a worker skips stays compressed, and the first use of its index loads it. So a wrong route costs 20 ms and no promise. Slices of a round would save more at the borders,
but every holder of an index would have to notice that its slice has grown. Generated fleets are rings, so a node with 12 of 100 partitions loads the rounds of up to 36.

## Routes

| option | result |
| --- | --- |
| An HTTP redirect | Not tried. An agent behind a load balancer may not reach the target, and a failover would take two handshakes. |
| Routes to a worker | A node's workers share one port, and a TLS connection cannot be handed over. |
| Rendezvous hashing of the partitions | 100 partitions on 3 of 25 nodes each give a node 12, with a standard deviation of 3. |
| **A stored placement, and a choice among the agent's own endpoints** | The counts differ by one, and at 25 nodes each shares its partitions with at least 10 others. |

Tests found three faults:

- An agent that was on the right node before the placement existed never learned its other nodes. A route is now a message of its own.
- After a crash, the agents were sent back to the node, which still counted as live. A session now moves only after 30 heartbeats.
- Agents of the last release behind a TCP load balancer stayed offline during a drain: 32 of 48. Their connection pool reused the connection that the draining node had refused. It now closes it.

After that, a drain of one of five real nodes moved 48 such agents in 27 s, and all loops stayed online. With 600 routed agents at speed 30 it took 56 and 64 s, which is about one round, and voided no experiment.
The third round of those runs had a few `missing_phase` voids at receivers, as it had on three nodes without routes or a drain.
Sixty random fault schedules on 7 nodes, each with a drain, kept every promise with the scripted detector.

Routed agents are not moved between the workers of a node. So a worker that restarts alone stays nearly empty until agents reconnect.

## Presence

When 18,750 agents of 150,000 reconnect within 5 s, the writes that every worker watches have 43 MB with shards, and 0.8 MB with the log. A worker spends 3.2 and 0.7 s on them.
Keys by partition would divide that again, but the leader could no longer delete a failed worker's keys with one prefix. A worker with fewer than 512 sessions still writes only shards.

## Fleet changes

`LayeredDict` is a shared dictionary plus the changes since, and gets a new base after twice the square root of its size. So the mean cost of a change still grows with that root, and a new base takes one pass over the index.
A persistent hash map from a library would lose the sorted order of the loops, on which the archives depend.

With one process on each node and a sweep open, `benchmarks/fleet_changes.py` timed out at 40,000 loops before these changes, and had a p99 of 1.4 s after them. With separate planners it is under 1 s.
The receivers' states still take a core for each 100 rewrites a second, so they lag behind 10 changes a second. A change that an owner requests still scans all loops, in `fleet/approval.py`.

## Limits

A generated fleet of 150,000 loops with churn has 175,250 loops and 103 MB in its file. Applying it to two real nodes took 24 s in the node, before it was parsed in batches, against a client timeout of 30 s.
The limits are now 200,000 loops and 160 MiB. They stay below 500,000, whose results would take [about 9 GB](full-size.md) of an etcd with a quota of 8 GiB.
