# What breaks at 500,000 loops on one machine

[docs/scale.md](../docs/scale.md#commands-at-the-largest-size) has the current figures. Each is one run on three cores of a busy machine, with one node, two workers, a planner and no agent.
The fleet had 584,407 loops (seed 9501), which are all that ever exist in a scenario of 500,000 with churn. **No agent, round or second node was part of it.**

## Memory

At 150,000 loops a node with a member had 13.1 GB. These are the parts that grow with the fleet:

| part | cause | change | before | after |
| --- | --- | --- | --- | --- |
| A process with the fleet of 500,000 | Equal values were shared after decoding, and the freed duplicates stayed resident. | Share them in each batch. | 783 MB, 23 CPU s | 579 MB, 14 s |
| Presence | A dictionary for each loop | A tuple. By the objects' sizes, this saves 52 MB. | | |
| A worker with presence, rounds and couplings too | | Both of the above | 1,231 MB | 1,127 MB |
| The leader | It kept every demand's payload, which only owners use. | It drops them, and reloads if it must plan. | 3.0 KB a receiver | 1.6 KB |
| A member | etcd fills `GOMEMLIMIT`, and the manual said to raise it from 40,000 loops on. | With 100,000 open receivers its live heap is 0.4 GB, so the default stays. | 5.3 GB at 150,000 loops | 1.8 GB at 100,000 |

We had expected the first two to add up. But presence had been filling the holes that the duplicates left, so **a whole worker saves only 8%**. The leader's figures are differences of resident sizes in two runs.
A preset dictionary would shorten a compressed coupling from 216 to 164 bytes, or 50 MB a worker, and was not built. Neither were partial fleets.

Adding the 150,000-loop run's agents, observations and analyses gives an **estimate** of 8 GB for a node in the first rounds, 10 GB with a member, and 11 GB if it also leads.
The couplings of a finished sweep add 1.3 GB and a group's file grows, so such a node would then exceed 12 GB.

## Time

| | finding | change |
| --- | --- | --- |
| Parsing | 175,000 loops had taken 24 s, in the command and twice in the node. | Text that equals its own encoding has no duplicate key, so msgspec decodes it directly: 584,000 in 13 s. Shared channels are validated once. |
| Opening a sweep | It costs 6 ms a receiver, mostly for its first demand. Every process also tried to claim each of 2,283 shards, which would be 285,000 Raft entries on 25 nodes. | A failed claim reads the later ones. |
| The cut | The leader made 117 partitions, and kept its role. | |
| A restore | It was still in its migration after 7 minutes, although the backup needed none. | A backup says if it is current. Loading and quarantining then took 9 minutes. |
| The first start after it | Each worker loads 584,000 quarantines: 3 minutes for three processes, and 1.2 GB each. etcd scans the rest of the prefix for every page. | Pages of small values grow to 32,000 keys. Not measured again. |
| `vantra status` then | It blocked a worker for 15 s, because it built every alert to count them. | It counts them. |

A restore at this size therefore exceeds 12 GB a node until its quarantines have ended. One quarantine for the whole fleet, with a proof for each loop, would remove that.

## A lost node's agents

At 150,000 loops, each remaining worker took 716 agents and used three quarters of a core meanwhile. The last was back after 14 s, so a busy worker accepts far fewer than its limit of 250 a second.
With routes on 25 nodes, `place_partitions` gives a worker at most 417, and most about 230. That suggests 6 to 9 s. **It is not measured,** because 20,000 handshakes need more cores than this test had.
