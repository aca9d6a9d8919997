# Evidence outside etcd

## Problem

At e847266, each analysis rewrote its receiver's channel models in etcd and added the hold's readings. At 40,000 loops and 68% of
the pairs, etcd had 5.2 of its 8 GiB in use, and the p99 of saves was 5 s. Stored evidence peaked at 33 KB a loop on the default
fleet, and at 247 KB on varied ones. A full store stalled a sweep for good, because a cancellation is a write too.

An earlier prototype replayed recorded saves twice, at 300 a second against three members, without the cost of another store:

| in etcd | log per save | p99 grant, ms | p99 save, ms |
| --- | --- | --- | --- |
| Everything | 27 KB | 150, 97 | 155, 162 |
| No readings | 23 KB | 86, 49 | 87, 86 |
| No readings and no channel models | 10 KB | 45, 29 | 62, 42 |

So the models had to move too. A save now writes about 5 to 6 KB to etcd and 20 KB to each of two item stores (100 loops, rounds 3 and 6).

## Decisions

**SQLite.** It is in the standard library, several processes can write it, and `:memory:` lets the simulator run the very same code.
Four processes that each wrote 93 bundles of 30 KB a second took 1.2 ms per batch of four at the median, and 14 to 19 ms at p99.
That is over twice a node's need, so LMDB was not tried. Items are not compressed: hashing, extracting the durable
part and encoding together cost under 1 ms of a 25 ms analysis.

**What stays in etcd** is derived from the evidence at each save (`detection/durable.py`), so the detector keeps one state and does not
know of the split. It is 2.2 KB compressed for 60 senders (storing the tests by column saved only 0.25 KB). Only the budgets would have been 0.4 KB, but then a pair cleared before a
loss could not be reopened by a stricter lag policy, and a diagnosis after a restore would lack the noise units and lags.

**Deletion needs no clock and no grace period.** A bundle is written with the revision that its compare-and-swap expects. Once
that key has another revision and another root, no write can ever publish the bundle. Each save applies that rule to its own key,
so a receiver has at most its last two bundles and those of concurrent attempts. Our first version kept one row per save of
unchanged evidence; a test that counts the rows found it.

**Either replica analyses.** With one fixed node per receiver, the analysis processes were 57% busy at 40,000 loops. We first blamed
the gaps between batches, and a second batch in flight changed nothing. Our next guess: machines can differ in speed by a factor of 2, and equal shares wait
for the slowest. Both replicas have the evidence, so a waiting observation now takes the first free slot of either. In a
model with speeds 4:4:4:2:1, all nodes finish within 3% of the ideal time (`tests/coordinator/test_node_slots.py`). Its gain on a cluster was not measured by itself.

**Trial logs** do not touch etcd at all: readers ask the two nodes of the log's key. A key per log in etcd would have cost 40,000 writes
and deletions a round, and up to as many reads per worker. A receiver's readings keep only excerpts of the logs that move its channels.

**One write path during an upgrade.** New nodes always use the item stores. Their record in etcd looks to e847266 like a state with
budgets and no channels, which it already knew from f012e28, so the channel models can change freely. Only trial logs have two paths. The cost
is that a receiver's open tests start again whenever the other release saves it: the upgraded sweep of 16 loops took 26 rounds, and the one before it 15.

**A full store accepts only deletions.** The control record is written with a copy and a marker, and the first of the three keys
that exists is both the state and the guard, so deleting one pauses the sweep and deleting two cancels it. We rejected a
ballast key, because etcd resumes only below 90% of its quota, and a request that a job applies later, because the planner could meanwhile
take the deleted demands for a completed sweep. With 2,000 loops in 16 MiB, the store stayed full in the first round. Pause and cancel were
accepted at once, and the cancellation completed within about a minute.

**A silent replica.** Saves waited for a paused node until the leader removed it: a p99 of 2 to 5 s at 12,000 loops. A save now goes on to the next
node after 0.5 s. That is tested in virtual time only.

## Size

Peak bytes a loop in etcd's current keys, from `benchmarks/store_size.py` at d5b214c, over two sweeps: 10.2 and 13.4 KB on the 400-loop fleet, and
15.7 and 18.8 KB on varied seed 12. Varied seed 205 reached 18.1 KB in one sweep at cce294e. Half to three quarters of it is the receivers' records, which grow with
the number of senders, so a fleet with about twice as many senders per loop would pass 25 KB.

## Pages in use

At 40,000 loops, etcd's pages in use peaked at 47 KB a loop. We watched every write of 2,000 loops (seed 811) for 13 rounds. The current keys grew from 5.3 to 9.9 KB a loop:
7.6 were receivers' records, 1.2 demands and 0.3 status codes. Two thirds of a late record are verdicts, and a fifth is the durable part of its channels.
Every save rewrites the record and the demand, which are four fifths of the history. Leases and locks add under 1 KB a loop and round.

The pages in use were about 1.45 times the current and the retained bytes together. At 440 saves a second, that gives 29 to 33 KB just after a compaction to 90 to 120 s,
and 47 KB when the next one comes 100 s later, as in the large run. With a retention of 5 minutes and rounds of about a minute, the 2,000 loops reached 83 KB.

| option | bytes of a record after about 5, 8 and 13 rounds | decision |
| --- | --- | --- |
| zlib level 1 | 4,530; 6,176; 7,418 | |
| Level 6 for values of up to 128 KB | 3,780; 5,215; 6,352 | Chosen in cfeff7e. It costs 0.3 ms a save, and every release reads it. |
| Level 9 | 3,691; 5,097; 6,203 | It costs 1.6 to 2.7 ms. |
| Level 6, and tests stored by column | 3,584; 5,037 | Too little for another layout. |
| Compressed gains in the demand | 0.6 KB less in each demand | The planner of e847266 could not read them during an upgrade. |

That should lower the peak to about 42 KB (calculated). The retention of 90 s alone keeps a whole round's saves at that speed.

At 368b2cc, the current keys of varied seed 12 peaked at 14.0 KB a loop in the first sweep. The detector has changed too since the 15.7 KB above.

### Early compactions and verdict parts

We recorded the writes of simulated sweeps, and replayed them at speed 40 on a model of etcd's page splits and merges. In the four cases that we also replayed on
etcd, it was within 3%. These are the model's peaks in KB a loop, for a first sweep; a second one, in part. All rows keep 10 to 15 s of history.

| layout | 100 loops, seed 811 | 400 loops, seed 811 | varied seed 12 |
| --- | --- | --- | --- |
| Unchanged | 27.2; 30.4 | 29.3; 31.2 | 28.9; 39.8 |
| Compressed demands, and verdicts in one key of their own | 25.4; 30.2 | 26.2; 27.2 | 27.7; 37.3 |
| **The same in two keys, filled in the order of decisions (chosen)** | 21.0; 31.8 | 22.2; 29.2 | 28.7; 38.0 |
| Three keys | 20.6; 31.2 | 21.5; 27.1 | 28.8; 37.2 |
| Six keys | 22.8; 32.6 | | 30.4; 38.4 |

Each key costs every read a lookup, so we chose two. A second sweep gains nothing at its peak, because its first rounds replace verdicts in every key.
These were modelled or measured on the recorded values, and not built:

- Keys that keep replaced verdicts until half are outdated: within 2 KB of the chosen layout.
- Verdicts by column and byte plane: 8% to 10% smaller. LZMA: 12%, for 0.8 ms a save. We had expected a third; a verdict's 78 bytes are mostly tokens, times and estimates.
- Traces by byte plane and in single precision: 2.4 KB less on varied seed 12, which would still miss the target.
- Values cut to half a page: 1 to 1.5 KB less, for several more keys a save. Sorting a transaction's writes by size: under 1 KB in a first sweep, up to 2.6 KB in a second.

The pages are 1.5 to 1.75 times their content, because etcd appends in the order of revisions, and merges a page only below a quarter full.

**The retention** could not simply be shortened: e847266 promises a cursor 5 minutes, or 90 s on a large store. So long reads write a pin, and only a
store without one is compacted early. A pin expires by the compactor's own samples of revisions, and needs no clock. The trigger is relative growth, so an
idle store keeps its history, and a paused node's watches then resume without a reload. A large store is still compacted only once a round, because that delays grants.

`benchmarks/store_pages.py` ran 2,000 loops (seed 812) at d40bae8 for 20 minutes, to 93% of the pairs. The peak was 19.5 KB, against 83 before on seed 811.
A second run had the compactor's size threshold divided by 20 and its read rate by 10, to stand for 40,000 loops. It stayed within 23.8 KB for ten rounds, and reached **28.7 KB** in
the eleventh, which decided a fifth of all pairs at once.

The [replays on etcd](../docs/storage.md#measurements) at c69db13 are 3 to 6 KB above the model: 25.8 KB on a new seed of 400 loops, and 32.0 on varied seed 12.
They have a later detector, and also the heartbeats and other small writes that the model omitted. So **the pages still miss the target**. Varied seed 12 keeps 30 KB
of pages for 14 KB of keys after its sweep, which only a defragmentation would reduce.

At the first version of these changes, 300 fault schedules (seeds from 960000) had no violation, and the upgrade from e847266 passed (16 loops, seed 851).
So did 100 schedules (from 961000, at d40bae8) whose store was compacted every 5 s instead of 120.

### Cursors without etcd's history

With a paged read always in progress, the pages peaked at 62 to 98 KB a loop, because its pin suspended every early compaction.

| option | decision |
| --- | --- |
| Cursors expire with the next compaction | Not built. A client would have 10 s for all pages. |
| Compact up to the oldest cursor | No gain, since a cursor lasts 5 minutes. Chosen for exports and backups, which read the store within seconds. |
| Replaced values in each worker's memory | Not built: up to 1 GB a worker at 440 saves a second (calculated). |
| **An undo log in SQLite on each node** | Chosen. It needs no new stored format. |

A read of a compacted revision takes a value from the log, or from etcd if its key has not changed since. Each row states the revisions for which it holds,
so a gap gives HTTP 410 and never a wrong page. The first page is still a linearizable read. The costs:

- A node that restarted or missed changes refuses older cursors, and so does a node of 67e9a15 beside upgraded ones. The other nodes continue them.
- For 5 minutes after a first page, each node reads and writes every replaced receiver once. That was not measured on a large fleet.
- Revisions repeat after a restore. So the recorder empties the log when it starts, and a worker ignores rows from before its own start, by the wall clock.

`benchmarks/store_pages.py` ran 200 real agents (seed 814) for 7 minutes, on an overloaded machine and only to 10% of the pairs. All 126 pages that it continued
on three nodes after 60 and 270 s were unchanged. The pages peaked at 17.4 KB.

### What the peak consists of

We wrote the model of the pages again, and gave it the writes of 67e9a15. On seed 813 it was within 1.1% of etcd, and in the first sweep of varied seed 12 it was 8% too low. These are its peaks in a second sweep, in KB a loop:

| | 400 loops, seed 813 | varied seed 12 |
| --- | --- | --- |
| Current entries, with etcd's headers | 12.1 | 16.5 |
| Uncompacted revisions | 9.7 | 7.4 |
| Unused space in pages | 12.5 | 15.5 |
| **Pages** | 34.4 | 39.5 |
| The archived map, which comes on top | 0.3 | 0.9 |
| Pages if a compaction kept no history | 34.1 | 39.4 |
| With a save's small and large values in turn (chosen) | 32.8 | 38.6 |
| With its values by descending size | 33.1 | 36.9 |
| With values cut to 1,200 bytes | 31.0 | 39.5 |
| With traces of half the size | 33.3 | 35.8 |
| With verdicts at 55%, records and couplings at 70%, the ledger at 50% and traces at 30% | 21.1 | 26.0 |

We had suspected archives, fixed overhead and the retention, but each is under 1 KB. The history is one round's saves, which a small fleet makes within one interval of the compactor.
On etcd, the new order gained only 0.1 KB in the first sweep of each fleet, and 1.2 in the second of seed 813. The descending order was modelled after that choice, and may be as good.
Rounding traces to 12 bits of their range saves 28% of them, and was not built. So **the pages still miss the target**: it would take a format of half the size.

## Throughput

`benchmarks/analysis_throughput.py`: 2,000 loops (seed 5) at speed 40, three nodes of two workers and the load on one virtual machine of 8 AMD EPYC cores.
The CPU time is that of all nodes' processes during the bursts of analyses. Each pair of versions ran alternately, and the machines' speed drifted.

| version | observations per CPU second | analysis process, ms each | workers, ms | etcd, ms |
| --- | --- | --- | --- | --- |
| e847266, rounds 2 and 3 | 15.3, 12.0, 10.2 | 31, 36, 44 | 13, 19, 22 | 21, 28, 33 |
| da514bb, rounds 2 and 3 | 9.6, 13.0, 8.2 | 55, 40, 62 | 24, 18, 29 | 26, 19, 31 |
| f65503f, just before the item stores, round 2 | 16.1, 20.2, 17.8 | 29, 25, 26 | 12, 9, 11 | 21, 16, 20 |
| 5517aa1, just after, round 2 | 13.6, 16.3, 18.0 | 34, 27, 25 | 19, 16, 14 | 21, 18, 17 |

We expected etcd's share to fall. At this size it does not, so the item stores cost about 10% of the throughput: 6 ms per observation in the workers,
for forwarding and two copies. They buy space, not speed. The rest of the loss is in the analysis process, whose detector changed in the same period.
The runs of da514bb voided 3, 4 and 36 of about 2,300 experiments, and those of e847266 0, 10 and 21.

## Faults and upgrades

- 400 fault schedules (seeds from 700000, at 3fe0d1e) with 729 disk losses, of one node or of all, had no violation.
- A campaign of 19 faults on 60 loops at cce294e, with four replaced disks and three erasures of all evidence, kept every promise and completed.
  Its check of HTTP statuses failed on 126 reads that got 429; the examples were reads that had queued at a paused node.
- `python -m verification upgrade` from e847266 passed at cce294e and d5b214c, with 16 loops at speed 120. An earlier run failed the same check, on 11 reads.

## The cost of a loss

`IdealSweep` on 40 fleets of 10 loops with white noise, 1,080 couplings of exactly `min_effect`. Every receiver loses its evidence after the listed rounds.

| losses | cleared wrongly | false detections | held hours |
| --- | --- | --- | --- |
| none | 44 | 0 | 923 |
| after round 2 | 46 | 0 | 1,231 |
| after rounds 1, 2, 3, 4, 6 and 8 | 48 | 0 | 1,819 |

The ordering of a save's values (250c989) is reverted, which supersedes its figures above; see [the reason](failure-latency.md).
