# Where the time goes at 40,000 and 100,000 loops

Measured on release 0.4.0, before [partitions](partitions.md). A machine of 32 cores cannot show this: five nodes and 40,000 loops
overloaded one, which voided 89% of the first round. The questions were whether a sweep of 40,000 loops ends on separate machines,
and what a node's failure does to the stated limit of 100,000.

Each column is one unscored run on five AMD EPYC virtual machines of 8 cores, with etcd 3.4.23 and 100 readers, on generated fleets
(seeds 90431 and 90432). Other guests took 4% to 23% of the machines' time, and 42% for a moment. Their network ran on their own cores.

## Result

At speed 40, a round took six times as long as its holds and its rest, so the sweep was stopped after three of about 55 rounds, with 2.7% of the
pairs decided. In real time, 100,000 loops completed a round while the planner's node was cut off, but left only 20 s of the 900 s of rest unused.

| | 40,000 loops at speed 40 | 100,000 loops in real time |
| --- | --- | --- |
| A round and the next plan | **444 and 414 s** | **2,448 s**, from the first lease |
| The limit, which is the holds plus the rest | 68 s. The analyses alone need 141 s of all 40 cores. | About 2,460 s |
| Last lease, after the plan | 47 to 55 s | 1,523 s |
| Half of the observations saved | 209 to 237 s | 1,930 s |
| 90% saved | 323 to 373 s | 2,212 s |
| All saved | 367 to 419 s | 2,314 s |
| The third and the last node finish their analyses | 393 and 394 s; 356 and 366 s | 2,304 and 2,309 s |
| Analyses a second | 110 to 125 | 135 |
| Planning the next round | 44 and 49 s | 130 s |
| From the sweep's start to its first plan | 102 s | 206 s |
| A node's cores in the detector | 18% to 27% | 25% to 36% |
| In other user code | 17% to 20% | 11% to 30% |
| In the kernel, including the network | 13% to 18% | 11% to 23% |
| Waiting for the disk | 2% | 1% to 3% |
| Idle | 19% to 33% | 17% to 26% |
| A node's network output; its disk writes | 2 to 5; 19 MB/s | 2 to 7; 24 MB/s |
| Grants, median; p99 | 25 to 83; 125 to 750 ms | 20; 90 ms |
| Saves, median; p99 | 83 to 125; 500 ms | 75; 500 ms |
| Reads, median; p99 | 49 to 67; 144 to 284 ms | 36; 129 ms |
| Memory of the largest node; size of etcd | 7.3; 0.9 GB | 13.1; 1.5 GB |
| Void experiments without a fault | 5.6% and 0.14% | |
| With a fault | 18.8% when a follower lost power. It voted 31 s after its restart. | 0.02%, and no quarantine, with the planner's node cut off for 180 s |
| Load machines | 8 of 8 cores, half idle | 4 of 4 cores, 76% to 91% busy. The lost node's agents had sessions again after 35 s. |

Latencies are medians over intervals of 10 s. The shares of the cores span two whole rounds on the left, and the analyses up to 90% on the right.

## Causes

- **There is no tail.** The nodes finish within 22 s of each other, so all of them are too slow. One analysis costs 96 ms of CPU on these machines. Only about 8 ms of that
  are in numeric kernels and codecs, and no other function stands out.
- **The detector has a quarter of the cores.** Each node runs four analysis processes, which are busy about 60% of the time. All holds of the one round end together,
  so they have nothing to do during the holds and the planning.
- **An idle fleet is not free.** Keepalives, leases and the readers use 1.5 cores of each node, and etcd another 0.6. Every read goes through Raft, which commits about 590 entries a second.
- The five disks write 1 MB for each analysis. etcd's leader stayed on the slowest machine, whose log was in `fsync` for 75% of the time.
- **One planner takes 1.3 ms a loop**, and does not anneal at these sizes.

## Growth

Each part was measured alone, on one busy machine. The last column is extrapolated.

| loops | 4,000 | 40,000 | 100,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| The first plan | 3.7 s | 30 s | 68 s | 11 min |
| The planner's memory | 0.5 GB | 1.9 GB | 4.1 GB | 40 GB |
| Annealing passes, against 53 at 400 loops | 5 | 0 | 0 | 0 |
| CPU time to open the receivers | 11 s | 99 s | 268 s | 45 min |
| A worker's copy of the fleet, the round, presence and couplings | 13 MB | 108 MB | 278 MB | 2.8 GB |
| A change of one field of the fleet | 0.6 s | 7.2 s | 14.4 s | 150 s |
| etcd after a sweep, without history | 70 MB | 0.7 GB | 1.8 GB | 18 GB |

Partitions address the planner and the idle analysis processes. This table has not been measured again with them.
