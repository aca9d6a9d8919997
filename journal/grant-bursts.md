# Bursts of grants

## Problem

With shorter experiments of equal length, over a thousand senders of a 40,000-loop fleet requested their leases in the same
cell, about 12 times a round. At speed 40, a grant must succeed within 0.45 s, and 36% of the first round's experiments were voided.

## Options

One first round each, on the same five virtual machines with etcd 3.4.23:

| change | voided | median grant, ms |
| --- | --- | --- |
| None | 36% | 200 to 500 |
| etcd commits after 448 keys instead of 128 (kept) | about 20% | 90 to 125 |
| The same at speed 20 | none | 35 to 75 |

Merging grants into one transaction would give them one token, and the history checker requires each token to be unique.

So in a large round, each sender's earliest start is now delayed by a few cells. This was measured on the plan only:

| delays, in cells | most requests in one cell | held time per served time |
| --- | --- | --- |
| 0 | 1,178 | 0.612 |
| 0 to 2 | 522 | 0.615 |
| **0 to 4** | 358 | 0.610 |

## Throttling saves

We also limited each worker to 12 analyses a second. Admitted six at a time, reads during saves had a p99 of 45 to 57 ms on two
nodes, in samples of a few seconds, against about 120. Admitted singly, their requests were no longer merged, and reads
gained little. Rejected: it doubles a round's analysis at speed 40, and in real time the pacer is already slower than that.
