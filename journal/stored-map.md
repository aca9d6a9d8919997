# The stored map and its history

## Problem

A pair's verdict and its receiver's pooled evidence must change atomically. Readers need both directions of a
loop within 50 ms, linearizably. 52 maps of 2.4 million pairs must fit in etcd. The figures of the chosen
design are in [docs/storage.md](../docs/storage.md); the rejected options were sized from them and not built.

## Reading a loop's couplings

| Option | Cost |
| --- | --- |
| Read the state of each of the loop's receivers | A state averages 8.4 kB, so 0.5 MB for a typical loop, and tens of MB on a 500-member resource. |
| A key per coupling, indexed by sender | A densely coupled receiver exceeds etcd's 128 operations per transaction. |
| Mirror the couplings in each process (chosen) | 11.7 MB to load, and one small read per query. |

Every transaction that changes a coupling also writes one head key, without comparing it, so writers do not
conflict. A query reads that key and waits for the mirror. An undo log gives later pages the first page's
revision on any node.

Wrong guesses:

- One head read per query seemed cheap, but 100 readers filled the 64 connections that lease grants also use.
  Concurrent queries now share the next read, never one that is already in flight.
- A comparison of two maps was cached by store revision, which every heartbeat advances. Each page of the
  worst case took 9.3 s. Between sweeps, the newest archive now stands for the live map: 37 ms.

## History

| Option | 52 maps of 2.6 million pairs |
| --- | --- |
| Copy the receivers' states | 17.5 GB |
| Coupled verdicts, and each pair's status with its sender's name | about 1.1 GB |
| Coupled verdicts, and one byte per pair in the order of the fleet version (chosen) | 456 MB, measured |

| Layout of an archive | One pair, not cached | Whole map | Longest block while loading | Longest block while archiving | 52 maps |
| --- | --- | --- | --- | --- | --- |
| One value | 0.7 s | 0.7 s | about 0.2 s | 0.45 s | 456 MB |
| A shard per 1,000 loops (chosen) | 42 ms | 1.0 s | 0.07 s | 0.05 s | 461 MB |

The rows are single runs of `benchmarks/map_storage.py` on a shared machine, not alternated. An archive of the first
layout is read as one shard. A map of an earlier fleet version still loads that whole version, so the history of a
fleet that changes every week gains less.
