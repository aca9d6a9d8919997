# Failover and throughput of the etcd client

## Problem

Service must resume within 5 s of a member's failure. A write in flight at a leader change blocks for 7 s, a watch
on a paused member hangs without an error, and a write with an unknown outcome must not be repeated.

## Failover

One background linearizable read every 0.5 s decides whether the selected member is healthy. A failure closes its
watches and selects the first member that answers. The client returns to its local member as soon as that answers.

| Version | Leader killed | Leader paused |
| --- | --- | --- |
| A 2.5 s timeout on every request, etcd 3.4.23 | 1.1, 1.2, 1.6 s | 2.7, 2.7, 2.7 s |
| Bulk reads get 20 s while the member answers probes (chosen), etcd 3.5.30 | 1.4, 1.4, 1.8 s | 2.7, 2.7, 2.8 s |

With the first version, a page that takes over 2.5 s could never be read. The second costs no measurable failover time.

A watch starts at the last revision seen, not the next one. It then fails on a compaction at the next revision,
instead of missing that revision's deletions.

## Throughput

A 6 KiB commit costs the client 0.3 ms of CPU, so one process is limited to about 3,300/s; it reached 2,100 to
2,700/s. Three members together spend 1.6 to 1.8 ms. Measured on a shared 32-core machine at a load average near
40, with `GOMAXPROCS=8`, alternating:

| etcd's `GOGC` | Commits/s | Members' CPU per commit | Largest resident size |
| --- | --- | --- | --- |
| 100, the default (chosen) | 2,115, 2,690, 2,246 | 1.59, 1.59, 1.81 ms | 215 MiB |
| 400 | 2,467, 2,679, 2,891 | 1.50, 1.57, 1.52 ms | 485 MiB |

8% less CPU is not worth twice the memory on a node that is limited to 8 GB.
