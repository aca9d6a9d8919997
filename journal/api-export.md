# Exporting 2.7 million verdicts

## Problem

A full export must take at most 30 s, come from one snapshot, and never look complete when it is not. All figures
are from a 32-vCPU machine shared with other jobs, so each has its load average.

## Roofline

CPU per verdict in one process, at load 59: decompress 1.2 µs, decode 0.7, build the row 0.8, encode JSON 1.4.
That is 11 s for the map, before reading 335 MB from etcd and writing 1,444 MB.

## Reading the snapshot

| Design | Result |
| --- | --- |
| Fetch every state, then encode, so that a slow client cannot outlast compaction | No byte within 30 s; the client timed out (load about 70). |
| A task reads ahead into a bounded buffer while rows are encoded; two yields per 200 rows | JSON Lines: 19 s alone (load 35); 51 s and 18 s beside 100 readers (load 25 to 40). |
| The same, yielding after 1 ms of work | 17.4 s and 16.8 s beside 100 readers (load 27 to 50). |

We kept the last. The rows were not run alternately, and the noise exceeds the difference between the last two: a
later run of the kept design took 28 s at load 30. The reason for a time slice is that a busy worker's turns are
long, so the export should need few of them.

## Encoding CSV

| Encoder | µs per row, three runs (load about 60) |
| --- | --- |
| `csv.writer` | 13.3, 15.8, 14.9 |
| Numbers through msgspec's JSON encoder, then four `bytes.replace` passes | 5.6, 5.9, 4.9 |
| Each row as a JSON array, with text cells as pre-quoted `Raw` bytes (kept) | 4.6, 4.8, 3.2 |

The `csv` module alone would take 36 s or more. In a quieter run the kept encoder took 2.6 µs. Encoding the `tokens`
column separately took 2.1 µs there, which saves about 1 s per export and did not justify a second pass.

Writing 1 MiB blocks instead of each batch, with both versions exporting at the same time: 25.2, 25.8 and 23.5 s
against 27.0, 28.7 and 25.0 s. Beside 100 readers, CSV still misses the target on this machine: 32 s at load 30,
and 37, 50 and 61 s at load 42 to 46.

## Child processes

On separate machines under a sweep's load, one worker exported 33,000 rows a second: 70 s for the map. It now reads
four batches at a time, and four child processes decompress, decode and encode them. CSV cells are also converted
by column after all. Both versions ran alternately on one stored map beside 100 readers, at loads from 20 to 77,
and their outputs had equal checksums.

| Design | JSON Lines | CSV |
| --- | --- | --- |
| One worker | 15.9, 18.5, 28.5 s | 33.2, 53.4, 41.4 s |
| Child processes (kept) | 7.2, 8.5, 16.3 s | 7.2, 7.1, 21.0 s |

The readers' p99 during the JSON Lines export rose from 29 and 34 ms to 39 and 46 ms in the first two runs.

## Broken streams

A missing final HTTP chunk is an error to the HTTP client, but `curl > file` keeps the bytes, and JSON Lines or CSV
cut between two records parses. The server therefore withholds the last 4 bytes of each write, so that a failure
leaves an unterminated record. In CSV that needs a quoted last cell: reordering the columns broke this once, and the
test caught it.

## A store outage during an export

At `9720fa6`, a GraphML export of 40,000 loops ended after 41 MB, while another read of that node timed out. The node's log was not kept, and a
second run passed, so we do not know what stalled. Pausing etcd for 8 s gives the same failure: an export of couplings was a paged query, with
one read of the store per 250 rows, and any read that failed ended a stream that its client cannot resume. Its loops and couplings were also of two revisions.

It now copies the rows of one revision from memory, and needs no store after its first byte. With the same pause it is complete. A full export and a backup must
read the store, so they repeat a read for 30 s.

Those reads had also paced the export. Without them, batches of 200 couplings raised the readers' median to 132, 123 and 132 ms. With batches of 16
it is 29, 42 and 32 ms, and the export takes about as long (1,000 loops with 60% of the pairs coupled, 10 readers, both versions at the same time).

## Reads beside exports, at 95919d8

`python benchmarks/api_reads.py`: 40,000 loops, 2.68 million synthetic verdicts, 3 nodes of one worker each with
etcd on loopback, and no agents. The machine is a 32-vCPU AMD EPYC that other jobs kept at a load average of about 25.
100 readers request one loop's couplings, with a mean pause of 0.1 s, during every row.

| While the readers run | Duration | Readers' p50 | Readers' p99 |
| --- | --- | --- | --- |
| Nothing else (930 reads/s) | | 5 ms | 14 ms |
| Readers without a pause (5,300 reads/s) | | 18 ms | 31 ms |
| Export as JSON Lines (1,444 MB) | 9 s | 7 ms | 43 ms |
| Export as CSV (881 MB) | 8 s | 6 ms | 33 ms |
| Export as GraphML | 7 s | 5 ms | 34 ms |
| `vantra loop`, `pair`, `search`, `status`, or `resource` with 500 members | 0.5 to 0.7 s | 5 ms | 8 to 44 ms |
| A worker's first read of an earlier map (`vantra changes`) | 2.1 s | 5 ms | 85 ms |
| `vantra fleet apply` | 9 s | 5 ms | 77 ms |

Each entry of `/v1/history` reads one shard of an earlier map, and its fleet version if that
differs. `vantra history` shows the last 10 by default.
