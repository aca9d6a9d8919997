# 40,000 loops with one planner

[Later runs](full-size-150000.md) supersede these figures. They are from five nodes of 8 cores.

One run of commit `cb7086f` (seed 811, speed 40, etcd 3.4.23, 100 readers), with six load machines of 8 cores. During holds, one
node was paused for 30 s, one was cut off for 30 s, and one lost power. A fourth was lost with its disk, and replaced.
The run was stopped after 98 minutes, or 65 plant hours, with 124 pairs open. So **it has no run record, and was not scored**.

The AMD EPYC virtual machines lost up to two thirds of their time to other guests, and their network used their own cores.
Latencies are medians over intervals of 10 s. Those in the nodes are the upper bounds of histogram buckets.

| | measured | target |
| --- | --- | --- |
| Pairs decided | **2,394,862 of 2,394,986** | all |
| Held loop-hours, against ten times those of 4,000 simulated loops | **224,113, or 13% more** | 10% more |
| Voids in the four rounds with a fault | 9% to 16% | 20% |
| Voids in the other 54 rounds | **over 2% in 33**, [nearly always](overload.md#the-long-run) beside a starved load machine, where that was recorded | 2% |
| Lease grant, p50 / p99 | 20 / **75 ms** | p99 50 ms |
| Verdict save, p50 / p99 | 60 / **200 ms** | p99 100 ms |
| One loop's couplings at the reader, p50 / p99 | 35 / **88 ms** | p99 50 ms |
| Slowest read | 1.6 s | 2 s |
| Largest node's proportional set size; without mapped files | **10.2; 8.1 GB** | 8 GB |
| etcd's pages in use per loop, with uncompacted history: peak; at the end | **47**; 16 KB | 25 KB |

Since then, [workers and the planner](node-memory.md) need an estimated 0.9 to 1.2 GB less, and [etcd holds less](../docs/storage.md#measurements).
