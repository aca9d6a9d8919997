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
