# Fewer store requests for each lease

## The problem

[A sweep of 40,000 loops](full-size-data-groups.md) at speed 40 voided 10% of its experiments, mostly for late grants and denied leases. Its control etcd committed 1,000 entries a second,
about six for each experiment. Requests were merged only if they were in flight together, and a worker has about five experiments a second.

**Requesting earlier does not help.** In the first eight rounds of 600 loops (seed 1), 88% to 92% of the experiments start one trial after another on one of their locks.
So a clock measurement, a release and a grant must follow each other within 1.5 trials, which is 0.56 s at speed 40. A denied lease is a release that was proposed after the next grant.

## Decisions

All apply from 2,000 loops on, so a smaller fleet's requests are unchanged.

| change | why it is safe |
| --- | --- |
| A release waits until 0.25 trials after its planned end, and at most 0.1 s. One transaction has all of that trial. | The next request comes 0.3 trials after that end, and the log keeps their order. A voided, early or late release does not wait. |
| Renewals and sender holds wait for that transaction, for at most 0.4 s. | An agent renews 46 plant seconds before it would end its push. The new expiry is computed after the wait. |
| A sender's hold is written on the record that the worker wrote at the release, without a read. | It is still a compare-and-swap, and the read follows if that fails. |
| A renewal of a lease with 75% of its time left is answered without a write. | The reply has the stored expiry. |
| The worker attempts a grant three times, 0.15 trials apart, before it reads the record and denies. | Each attempt makes every check again. |
| With a trial under 2 s of real time, requests are spread over 0.15 trials instead of 0.4. | A queue serves an earlier request no later. |

An agent that waits for those attempts has seen no denial, so most voids that were `lease_denied` are now `late_grant`.

## Measurements

`benchmarks/scale/simulate_lease_load.py --store-ms 100` runs the first round of 2,000 loops on seven workers in virtual time, with the scripted detector.
Its store has a median latency of 100 ms **whatever its load**, so the voids show only the shorter path, and not the gain from fewer requests. These seeds were not used for the design.

| seed | 11 | 12 | 13 | 14 | 15 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Requests for each experiment, cd92071e | 3.9 | 3.9 | 3.6 | 4.1 | 3.6 | 3.8 |
| With the changes | 2.6 | 2.5 | 2.3 | 2.7 | 2.4 | 2.4 |
| Void experiments, %, cd92071e | 7.0 | 12.4 | 7.6 | 2.8 | 10.8 | 7.0 |
| With the changes | 2.9 | 6.5 | 0.4 | 0.6 | 4.9 | 3.4 |

The merging alone removes the requests, and the narrower spread alone most of the voids. Seeds 2 and 3 had 4.2% and 9.4% before, 2.2% and 8.1% with the merging, and 0% and 3.2% with both.

On real etcd, with 1,200 agents on a worker at speed 15, 452 grants came with 130 transactions of renewals and holds, 55 with releases, and 32 reads. That is 1.5 entries for each experiment, and none was void.

At 47a2d807, a sweep of 40,000 loops at speed 40 on separate machines voided 4.3% in its first 14.5 plant hours, which included four faults, and 1.0% in the last 20 rounds of those. Its median grant took 20 to 25 ms.
That run also had the first changes for [large workers](slow-workers.md), and other changes to the planning of rounds.

With the threshold of 2,000 loops set to 0, 40 fault schedules and 30 with `--safety --groups` kept every promise.

## What failed

The first version voided as many experiments as before. An agent repeats a renewal after 0.25 s, so a copy crossed the delayed reply, waited for the next batch, and collided with its own release.
That failed the transaction of all releases in the batch. A repeated renewal therefore causes no write.

## Not built

**Merged grants** would remove about a fifth of the remaining entries. They need a token for each grant of a revision, and so another scale of tokens in the epoch, the backups and the restore.
One taken lock would also fail all grants of a transaction.
