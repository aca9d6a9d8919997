# A node's memory at 40,000 loops

## Closed connections

After node faults, one node reached 9.8 GB and kept it. A single worker with 2,000 TLS connections reproduced that: it grew
by 137 MB whenever 1,000 agents reconnected. We suspected fragmentation by uvloop's 256 KB buffers. The cause was that aiohttp
leaves each closed WebSocket in a reference cycle, and full collections had been made rare.

The cycles are inside aiohttp, so a worker now collects after a number of closed sockets and trims its heap. After five
such exchanges it had 548 MB instead of 1,124. A collection blocked a worker for 0.6 s on the virtual machines, so the
threshold went from 500 to 1,000 sockets, which ordinary rebalancing reaches less often.

The leader's finished rounds were in such cycles too, through cancelled task groups. So a planner process also collects
every minute, and other workers every 15. The effect of that at 40,000 loops is not measured.

## The planner

The first round has 10.4 million requests. One run each, on a shared machine:

| option | peak MB | CPU seconds | held time per served time |
| --- | --- | --- | --- |
| Before | 3,596 | 23 | 0.568 |
| Plan a sample of senders with 5, 4 or 3 million requests | 2,255; 1,999; 1,692 | 10 to 11 | 0.590; 0.601; 0.619 |
| **32-bit columns, and participants in batches** | 2,192 | 20 | 0.568, the same plan |

Sampling costs 4 to 9% of the main number. Two kernels were also compiled during the first round, after which 0.9 GB of
temporary arrays stayed allocated. Start-up now plans a whole round of two loops.

## etcd

A receiver keeps its readings: 5 to 8 KB a hold, and 39 KB after nine rounds. Inside its state, they would be
rewritten with every save, 1.5 GB in such a round. Each hold now has its own key, is written once, and compresses to 55%.
Compressing the demand's tables saves another 3 KB in each early save.

## Growth over a sweep

In the [long run](overload.md#the-long-run), a node's workers grew from 1.7 GB to between 3.5 and 5.6. We expected a leak of finished rounds, and found none.
On three nodes with 2,000 loops, a worker had one round in memory and no garbage in cycles. Yet it grew from 190 to 265 MB in 13 rounds, while its allocated
heap stayed near 100 MB. The allocators keep the pages of each peak:

| cause | evidence | change in 0f6b5cc |
| --- | --- | --- |
| Nearly all observations of a round wait at once, as lists of Python floats. | 1.35 million objects for one worker's 2,000 loops, and 130 MB more after round 1 | They wait encoded, and at most 256 are decoded. |
| uvloop allocates 256 KB for each TLS connection. In a new heap those pages are untouched, but after a reconnection many are already resident. | 2,000 connections allocate 510 MB. After 6,000 reconnections and a trim, the worker had 507 MB instead of 247. | The buffer's pages are released after the handshake. |
| The heap was trimmed once an hour. | A trim freed 36 MB of that worker. | It is trimmed about every 30 s, outside the holds of rounds. |

A cluster on the loopback address has no TLS, so it hides the second cause. A fixed `M_MMAP_THRESHOLD` would keep most buffers out of the heap, but uvloop also
allocates 256 KB for each read, which would then cost system calls. It was not tried.

One worker, with TLS forced on and a separate planner, served 2,000 loops (seed 811) at speed 40. In rounds 2 and 3, half of its connections were aborted twice.
The versions ran side by side, three times, and the changes were measured together.

| peak anonymous memory, MB | before | after |
| --- | --- | --- |
| Round 1 | 380, 383, 397 | 297, 299, 297 |
| Round 3, after 4,000 reconnections | 521, 509, 510 | 398, 401, 388 |

With its agents connected and no round yet, the worker had about 245 MB, so the growth fell by 44%. Four workers save 0.5 GB. If the share holds for the
long run's 1.8 GB on a node that does not plan, they save 0.8 GB. Neither brings 10.2 GB to 8, and **40,000 loops were not measured again**.

## The planner's temporary arrays

On a node of four workers with 2,000 TLS connections each, the workers stayed between 305 and 345 MB from round 2 to round 5. Only the planner had large peaks.
It now reads, groups and sizes requests in batches. For the first round of 40,000 loops (seed 811), its peak resident size fell from 2,148 to 1,797 MB,
with an identical plan and 23 instead of 21.5 CPU seconds (one run each). About 850 MB are the requests and their tables.
With the workers' savings, that leaves an estimated 9.0 to 9.3 of the 10.2 GB, before etcd's smaller file. It was not measured with 40,000 agents.

## A public way to release the TLS buffers

`api/tls_buffers.py` reaches the buffer through an undocumented attribute of uvloop, which has no option for its size. We tried the fixed `M_MMAP_THRESHOLD` of 128 KB
in a small server with 2,000 connections. After 3,000 reconnections and trims it had 373 MB, against 184 without any measure and 161 with that module (one run each). So the module stays.
