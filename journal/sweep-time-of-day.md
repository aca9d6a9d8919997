# The time of day of a sweep

## Problem

A weekly sweep measured each pair at the same hour, so it never saw a coupling that acts only at peak load, or resolved it a week later.
Four sweeps must find 80% of the couplings that are active for 8 hours a day. Independent random times would find 80.2%, with no margin.

## Varying the start

The order of the first looks is nearly the same in each sweep, so shifting the start shifts every pair. A scheduled sweep starts at the hour
farthest from the last three. This is the fraction of pairs and 8-hour periods that four sweeps' first looks cover:

| Fleet | Spread of a pair's first look | Fixed start | Varied start |
| --- | --- | --- | --- |
| `generate_scenario.py`; the shifts were applied to recorded times | 0.7 h | 40% | 99.5% |
| Varied seed 308, which holds a quarter of its loops at a time | 7.6 h | | 84% |

Under a held limit the order of the cohorts varies, so the result is little better than random. Giving each resource a quarter of the day in each
sweep would guarantee about 95%. It was not built, because the first pass would take up to four times as long.

The start itself is postponed. A sweep that starts on time and then idles would block a manual one, and spend its deadline.

## Waiting for a pair's hour

The detector names windows of an hour, and the driver withholds the pair's requests outside them. At first that was all, and a missed window
cost a day: rounds of 73 minutes spanned whole windows, and the looks were too short to close one. A due pair now comes first in its round, with
twice a first look's length. In the last day of a sweep, rounds end in time for the next window.

| Varied seed | Hours without the rule | With windows | With these changes |
| --- | --- | --- | --- |
| 304 | 42 | 103 | 40 |
| 309 | 26 | 76 | 53 |

Held time changed by under 1% with these changes. No coupling in those plants depends on the time of day. Their windows are for weak former couplings and for other
senders' effects that one look misattributed. Later changes to the detector made them rarer.

## Windows under frequent faults

Once only two loops hold, every injected fault hits them, and about a tenth of the rounds yield a look. A removed coupling needed one in each of
two windows, with two attempts a day. These are second sweeps of a fleet of 8 loops:

| Rule | Seeds with every pair decided |
| --- | --- |
| Rounds start in the first 40 minutes of a window | 0 of 1 |
| While most experiments are void, from 40 minutes before it until it closes | 3 of 6 |
| And after a day without a look, one window suffices, as in the contract (chosen) | 6 of 8 |

## Hours that matter

They act as a blackout outside them. The schedule's hours do not bind a sweep that is started by hand, because that must start at once; it
takes its own. Nodes of e847266 reject the field, so it is refused until the store has format 2.
