# 500,000 loops on separate machines

## The question

Do 500,000 loops run two rounds in real time on 25 nodes, while one is cut off? **They do not.** They held steadily for 15 minutes, and then the loss of one node disconnected the whole fleet. No round finished.

The fleet was `vantra scenario generate --loops 500000 --seed 80501 --guardrail-fraction 0.05`, with 100 readers. Each machine had 8 cores. Three nodes ran only the control etcd, and 22 ran four workers and a planner,
15 of them with a member of five data groups. Twenty load machines ran the agents. Other guests took 2% to 22% of a node's time, and up to half of it for minutes. Another run shared the hosts.

## Attempts

| commit | what happened | change |
| --- | --- | --- |
| cd92071e | All agents connected in 2 minutes. Before the first hold, reconnections saturated every worker, and half of the fleet went offline. | [Cheaper keepalives, presence and stop polls](slow-workers.md) |
| 74640c0a | The agents never finished connecting. Each of 88 workers accepted 250 a second, and applied the presence of all. | The cluster as a whole accepts about 5,000 a second. |
| a429ae44, on the previous data | After 150 s, no worker had loaded its state. We deleted the data. | Large reads resume after a timeout. |
| a429ae44 | The load machines started 4 s apart. The fleet collapsed once at 470,000 agents, and recovered by itself in 150 s. The sweep then ran as below. | |
| The same run | One node was cut off with 287,000 loops held. **After 95 s, 39,000 of 500,000 loops were online.** | A lagging worker keeps its sessions, and presence is published less often. |
| 4ac33ee6, on that data, with the earlier agents | The workers loaded. After 6 minutes, about half of the agents had a connection, and `vantra status` still failed. | None. The later changes were not tried against a node's loss at this size. |

## Where the time goes

Applying the fleet took 2 to 2.5 minutes, and opening the sweep's 30 million pairs under 3. The first 59 of about 100 partitions had planned their rounds, in 6.6 s in the median, 9.3 s at 90% and 19 s at most.
These figures are from the last 5 minutes before the cut, with up to 287,000 held loops, 62 grants and 670 reads a second, and no analyses. Latencies are medians over intervals of 17 s.

| | measured | target |
| --- | --- | --- |
| Grants, p50; p99 | 25; **500 ms** | 100 ms |
| One loop's reads, p50; p99 | 37; **174 ms** | 100 ms |
| The same p99s with under 110,000 held loops | 83 and 91 ms | |
| Largest node, without analyses | 9.4 GB, and 10.9 GB after the restart | 12 GB |
| A serving node's time | 15% to 31% in programs, 12% to 22% in the kernel, under 3% on disk, 37% to 69% idle | |
| Four workers and a planner; a group's member; a control member | 1.3 to 2.0; 0.7 to 1.1; 1.9 cores | |

The least that the hardware could need is small: 150 grants and 185 analyses a second are about 20 of the 200 cores. The rest is for connections, and for the readers, each of whose reads is an entry in all six stores.
The control etcd committed 1,400 entries a second, of which 650 were reads.

## What stands in the way

**Every process follows every agent.** A lost node moves 23,000 sessions. Each is written to the control etcd, which sends it to 110 watches, and each of those processes applies it.
Within 10 s of the cut, the control members went from 1.9 to 3.4 cores. After 35 s heartbeats were late on most nodes, whose workers then ended their own sessions, which wrote more presence.
In a profile of the collapse, presence took 40% of a worker, and handshakes 11%.

That work grows with the fleet times the processes, so it is ten times that of 150,000 loops on 8 nodes. There, with the final code and no holds, a lost node's agents were all back after 17 s.
Rate limits and cheaper updates moved the threshold, and did not remove the feedback.

The remedy is a redesign that we did not build: presence by partition, in the data groups, which only a partition's nodes and owner follow. Stops and guardrails now read every loop's presence, so they must be routed too.
Heartbeats and operators' connections also need a path that agents cannot fill. **This is also what breaks first at a million loops**, before [memory](largest-fleet.md) and the control etcd's grants.

## A node's throughput

Five nodes of 8 cores ran 64,000 loops (seed 80152) at speed 25 with 100 readers, at b5af1899. Each column is one run of about 4 minutes of first rounds.

| | five equal nodes | one limited to 4 cores |
| --- | --- | --- |
| Analyses a second, in the best minute | **291**, against a target of 400 | 276, or 5% fewer (target 15%) |
| In the mean, from the first analysis | 207 | 170, in a run that was 1 minute shorter |

The nodes were saturated, with 0.4 idle cores each. An analysis cost 62 ms in the detector, 32 in workers and 16 in etcd, as before the cheaper keepalives. 400 a second would leave 90 ms for all three.
Later rounds' analyses are cheaper, and the workers' share includes the readers.
