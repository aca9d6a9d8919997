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

## Smaller fleets on one machine

`benchmarks/scale/measure_node_failure.py DIRECTORY` runs three nodes and the load at speed 40, for a sweep's first round. Each cell has three runs on
32 AMD EPYC cores, with etcd 3.4.23. Latencies without a stated period are medians over intervals of 10 s. There is no network delay, and later rounds cost more.

### The load per worker of 40,000 loops

Commit `a879bc6`, with `--loops 24000 --seed 851 --workers 4 --node-cores 6 --hosts-per-plant 5 --readers 60 --reader-processes 2 --host $(hostname) --delays`:

| | measured | target |
| --- | --- | --- |
| Void experiments, of about 9,100 | 1, 0, 0 | 2% |
| Lease grant in the node, p99 | 50, 35, 30 ms | 50 ms |
| The same at the agents, 1,200 to a process, over the round | 121, 98, 99 ms | |
| Verdict save, p99 | 60, 50, 50 ms | 100 ms |
| One loop's couplings, p99 | 40, 31, 33 ms | 50 ms |
| The worst 10 s, as the observations arrive: read p99; save p99 | **244, 218, 251 ms; at most 1 s** | |
| From the sweep's start to its first lease | 41, 36, 36 s | |

### While a node fails

Commit `c69db13`, with `--seed 853` on 22 of the cores. It runs 12,000 loops on nodes of 4 cores and 2 workers. The etcd leader's node is paused for 20 s
during the leases, and again during the saves.

| | measured |
| --- | --- |
| Void experiments | 7.0%, 6.2%, 7.5% |
| Answered grants around the first pause, p99 | 90, 108, 99 ms |
| Requests that get no answer before their experiment is void | 1.5%, 1.8%, 1.8% |
| Saves around the second pause, p99 | at most 1 s |
| One loop's couplings, p99 | **61, 50, 70 ms** |
| Observations analysed per second and busy core of the nodes | 11.8, 11.4, 11.5 |

### A sweep of 20,000 loops

`PYTHONPATH=. python benchmarks/scale/measure_sweep.py SCENARIO DIRECTORY --node-cores 4 --plants 5` runs five nodes in network namespaces, and
`summarize_sweep.py` reports the result. One run of commit `67e9a15` (seed 872) kept its data in memory and [shared its cores](overload.md#a-sweep-on-one-machine).
It was cancelled after 65 plant hours, with **2 of 1,200,754 pairs open**. Latencies and sizes are from the first 29 rounds.

| | measured |
| --- | --- |
| Recall; false detections; violations besides those two pairs | 0.999; 15 of 1,160,808; none |
| Held loop-hours, against five times those of 4,000 simulated loops (seed 871) | 110,003, or 9% more |
| Voids with a pause; a partition; a kill | 6.9%; 6.2%; 5.9% |
| Other rounds with over 2% void | **two, with 21% and 5.5%** |
| p99 of grants; saves; reads | 50; 90; **62 ms** |
| Slowest read while a node was silent | **3.05 s** |
| Largest node; etcd's pages per loop | 4.3 GB; **30 KB** |

### A complete sweep

One [checked campaign](../docs/verification.md) of commit `53ef262` ran 1,500 loops (seed 852) on 8 cores, with
`--speed 80 --workers 2 --read-rate 30 --fault pause --fault partition --fault kill`. Each of three nodes had each fault during a push.

| | measured |
| --- | --- |
| Pairs decided | all 90,026, in 34 plant hours and 8,852 held loop-hours |
| Recall; false detections | 0.999 of 2,203 pairs; 1 of 86,980 |
| Violations of P1 to P7 | none |
| Longest outage of reads; grants; agents' sessions | 1.7; 1.9; **5.15 s**, against 5 s, after a pause of a node with 1,192 of the agents |
