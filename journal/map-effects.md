# A map of all effects

## Problem

The map kept one effect per pair. A loss of 56 kW was labelled helpful, and a coupling that doubled was no change
if the two sweeps confirmed different probes. Any uncoupled verdict resolved a coupling, even with a bound above it.
The warning about undecided pairs came from the last sweep's counts, so a retest of one pair hid the other 39.

## Decisions

- **Rank.** One ranking by the largest effect puts a pair with a large help and a small harm at the top of the
  harmful list. The rank now depends on the filter, so the index caches one sorted list per filter, in place of one
  list and cached counts. Reordering one list lazily was rejected without a trial: each page would scan from the top.
- **Changes.** Effects are matched by channel, moment and direction, because the probe with the largest effect
  varies with noise. The first rule resolved a channel if any of its effects was ruled out; that cleared a variance by
  the bound on a mean, so now every harm needs its own bound. Two sweeps of an unchanged plant (40 generated loops,
  seeds 11 and 12) listed 5 of 101 couplings as changed, each for a small effect that only one sweep listed. A margin
  would remove these, but could keep a newly found harm from ever being reported.
- **Bounds in archives.** Archives had no uncoupled verdicts, and all of them would be 33 times as many records at
  3% coupled. An archive keeps those of pairs that any earlier archive has as coupled, and passes that set on.
- **Coverage.** Counting the pair codes of all receivers is exact for added loops and retests, but its first run took
  7 s at 40,000 loops. A large finished map is therefore counted from its archive, and an active one at most once a minute.
- **Touch.** The hint above the matrix changed height between a touch and its click. It has a fixed height; the
  browser test fails without that rule.
- **Sessions.** Local storage would sign in new tabs, but keeps an operator's credential after the browser closes. Tabs
  pass it over a `BroadcastChannel` instead.

## Cost

`benchmarks/map_storage.py --workers 0`: 40,000 loops, 2.6 million pairs, and all couplings differ between the two
sweeps. One run each on a shared machine; the unchanged `status` read differed by a factor of 1.6 between them.

| | f012e28 | first version |
| --- | --- | --- |
| Archive the second sweep | 6.8 s | 33 s |
| 100 harmful couplings: median; first read | 4.4 ms; 0.24 s | 8.6 ms; 0.42 s |
| A page of changes: median; first read | 23 ms; 6.8 s | 143 ms; 10.9 s |
| Export in one process | 12.5 s | 21 s |

Archiving is slower because it reads the state of each receiver with a formerly coupled pair: here, most of them.
After this run, changes were grouped by kind once and described only for the page, and building an export row went
from 1.4 to 1.1 µs.

## Withdrawn clearances

A cleared pair reopens when a later fit of its channel no longer supports the clearance: 4 pairs in 60 sweeps of 56 pairs with weak couplings. If the sweep then gave up, the
pair kept the status `uncoupled` beside its reason, and an earlier coupling read as `resolved`, although a response had shown.

Deleting the verdict would break P3, and a reader could not tell the deletion from a stale read (P4). So a newer version marks it as withdrawn. It reuses
`is_provisional`, which leaves the stored layout unchanged. A pair that reopens without a visible response keeps its verdict, whose stated bound still holds.
An alert that the clearance has already ended starts again only when the pair is confirmed.
