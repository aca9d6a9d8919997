# Observation bursts and lease latency

## Problem

Most holds of a round end together. With 40,000 loops on 30 workers, each worker gets about 1,300 observations
at once, and must still grant leases within 50 ms.

## Options

Measured with `benchmarks/observation_burst.py --loops 16000 --workers 24` (667 first-round observations, 25
grants a second), alternating three times. 32-core AMD EPYC with a load average of 55 to 70, etcd 3.4.23 on
loopback. Without a burst, the median grant took 9 to 11 ms.

| where the detector runs | burst, s | grant p50, ms | grant p99, ms | save p99, ms |
| --- | --- | --- | --- | --- |
| In the event loop, yielding between analyses | 15.9, 14.9, 14.5 | 56, 54, 53 | 196, 100, 101 | 94, 60, 52 |
| In a thread, one analysis at a time | 18.8, 18.3, 18.3 | 19, 19, 18 | 72, 63, 56 | 45, 51, 37 |
| The same, deferred up to 20 ms while a grant is in progress | 20.2, 19.3, 19.1 | 17, 17, 17 | 85, 59, 46 | 75, 46, 35 |

We expected the thread to lose, since it competes for the interpreter lock. But a grant needs several turns of
the event loop, and inline each turn waits for a whole analysis. Deferral costs 5% of throughput for a gain
within the noise, so it was dropped. In a profile of the burst, the detector had 1,874 samples, saving 162, loading
the state 97 and reading leases 50.

## Batches and a child process

On five 8-core machines the thread was not enough: a burst of 40,000 observations took 85 s, with four or five
store requests each. Now the requests of 16 observations are merged, and large fleets analyse in a child process
that keeps its own copy of the fleet and the round. With these changes and a faster detector that burst took 42 s.

On one machine (`--loops 6000 --workers 6`, 1,000 observations, alternating, load average 25 to 55, same detector):

| | burst, s | grant p50, ms | grant p99, ms | save p50, ms |
| --- | --- | --- | --- | --- |
| Thread, single requests | 12.4, 13.0, 12.9, 13.0, 19.8, 22.3 | 6 to 26 | 32, 20, 32, 108, 57, 80 | 6 to 17 |
| **Child process, batches** | 8.5, 7.0, 11.9, 9.6, 10.1, 10.0 | 5 to 8 | 17, 229, 30, 22, 25, 134 | 16 to 25 |

A save now waits for its batch, and each worker needs memory for a second copy of the fleet. Both versions had
single stalls of 170 to 340 ms, whose cause we did not find. The two changes were not measured separately.
[etcd-latency.md](etcd-latency.md) has the later change to batches of 6.

## Reading leases

An analysis needs the final record of every lease that reaches its loop. Watching all leases would send each
transition to every worker: 36,000 events a second at 600 leases a second and 30 workers (calculated). Instead a
worker reads the records on demand, in batches, and caches the final ones for the round. Only quarantined and
voided leases are watched.
