# The stored map and its history

## Problem

A pair's verdict and its receiver's pooled evidence must change atomically. Readers need both directions of a
loop within 50 ms, linearizably. 52 maps of 2.4 million pairs must fit in etcd. The figures of the chosen
design are [below](#sizes-and-times-at-95919d8); the rejected options were sized from them and not built.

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

### Bounds of formerly coupled pairs

Since 0f04e0b, `map_storage.py` reports 891 MB instead of 461. An archive also keeps the uncoupled verdict of each formerly coupled pair, because only its
bound resolves the coupling. The benchmark draws new couplings in its second sweep, so each of its maps has as many of these as couplings. That is intended.

But each archive passed all such pairs on to the next, for ever. A real coupled verdict has 355 bytes before compression, and an uncoupled one 235.
At 40,000 loops and the default false-alarm rate, a map of 26 MB so grew by up to 0.56 MB a week. After about a year, 52 maps would have exceeded the limit of 2 GiB (calculated).
A pair is now dropped once its last coupled map is older than every retained map. That bounds a map at 55 MB, so the limit is now 3 GiB.

We first stored a range of sweeps per pair, to drop it sooner. A pair that is coupled in a full sweep and in a retest then lost its bound when the retest's map expired.

## Saving an observation

An observation's result is one transaction: the receiver's state, the derived records and the hold's report.
It commits only if the state is still the one that was analysed, and the round is not finished. After a
timeout, the node reads the state again. The state names the last round that it includes, so evidence never
counts twice. A save is refused unless each replaced verdict gets a higher version and no lower token.

## Sizes and times at 95919d8

`python benchmarks/map_storage.py`: 40,000 loops with a 500-member resource, 2.6 million pairs and synthetic
verdicts, 3% of them coupled. Four coordinator processes and three etcd members ran on one 32-vCPU AMD EPYC,
which other jobs kept at a load average of about 30. Reads are sequential and bypass HTTP; [api-export.md](api-export.md) has
concurrent reads and exports.

| Stored keys and values | Size |
| --- | --- |
| Live map, without traces | 364 MB |
| 52 archived maps | 461 MB |
| One fleet version | 1.8 MB |

etcd also holds the replaced values until it compacts them. The default quota is 8 GiB.

| Leader's work | Time | Longest block of its event loop |
| --- | --- | --- |
| Open a sweep; all processes share this | 56 to 79 s | 0.07 s |
| Complete and archive a sweep | 10 s | 0.05 s |

| Read | Median | p99 |
| --- | --- | --- |
| One loop's couplings, both directions | 3.8 ms | 6 ms |
| The same, on the 500-member resource | 5.9 ms | 8 ms |
| The same, in an archived map | 7.2 ms | 10 ms |
| 100 ranked harmful couplings | 8.7 ms | 12 ms |
| One pair | 18 ms | 24 ms |
| The same, in an archived map that is not cached | 42 ms | 66 ms |
| Search | 9 ms | 13 ms |
| Matrix of 500 members | 183 ms | 188 ms |

An archive has one shard per 1,000 loops, at most 48, and one pair needs only its receiver's shard. Other queries load
the whole map, which takes 1 s and blocks the event loop for at most 0.07 s. A process caches two maps. A map of an
earlier fleet version also loads that version, in one block of up to about 0.3 s. The first comparison of two maps takes
8 s if all their couplings differ; later pages take 31 ms.
