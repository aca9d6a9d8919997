# Washouts: responses that the sender's own trials keep on

## Problem

If a response is released late and ordinary trials trigger it, it is at its full size when a hold begins. A push then changes nothing, so no fit and
no check of coincidences can see it. The trial logs cannot either: such a response never turns off while the tuner runs. Only a long interval at neutral shows it.

An earlier remedy for spreads took the calmest 8 readings of the sweep as the noise. Any idle interval then
[collapsed `min_effect`](bugs/detection/calm_interval_collapses_min_effect.md) and [listed a false spread](bugs/detection/calm_interval_lists_false_spread.md).

## Design

`detection/updates/washouts.py` keeps a few counts per pair and channel, and [docs/detection.md](../docs/detection.md#washouts) has the rules.

- The washout is requested last, when nothing else keeps the pair open. In a large fleet most pairs have had one by then, in the holds of other senders' pulses.
  A washout before every first look would have halved the pulses of the first rounds, and shortened the long ones of slow channels. It [pays under a long cap](#making-them-cheaper).
- Calm readings only ever request another washout. They set the noise unit once the same probe has ended them repeatedly, against the rate at which noise rises by itself.
- The request is a trailing field of the demand, which an earlier leader ignores. Holds without room [shorten it](bugs/detection/short_washout_clears_late_release.md) and then end the wait, so that a rolling upgrade or a daily window stalls no pair.

## What failed

| attempt | result |
| --- | --- |
| Leaving the pulse after a washout to the check of coincidences | Its masked looks outvoted it: 11 of 15 steps of 12 to 50 noise units were still cleared. Such pulses are counted by themselves. |
| Trains without a washout | With a release of 40 trials they had no rise. Three failures discarded the looks, and the pair was cleared. |
| Tails of at most a third of the cap | A release of 55 trials ran 150 experiments. The tail is as long as the washout, and a pair that still cannot fit ends after 12. |
| No variance for the start of a hold | A spread of 40 that was released 30 trials late was sized at 28 to 33, with errors of 2, because the references contained it. |
| Only washouts of senders that pushed in the hold | 22% of the pairs of 100 loops requested one, and the sweep cost 28% more. Counting planned holds by half gave 11% and 16%. |
| Washouts before their sender's trains | Their pulses were second looks at couplings whose hours had just ended: 25 of 48 such couplings were found, against 41 before and 39 with the trains first. |
| A majority of pulses with a shift, on any channel | With a shift every 8 trials, chance kept that majority, and 2 of 4 sweeps of three loops took 30 and 47 rounds, against 5 to 14. Where shifts are that common, every pulse must show one. |
| The old test for a change of the gain | A transient that decays to a level near 0 during a washout passed for one, and discarded the washout on 3 of 4 channels. The larger changes must also reverse their direction. |
| Ranking all readings by the age of the last edge | An idle interval at the end of a washout was the calmest quarter, and `min_effect` fell to 0.7 in 2 of 38 sweeps. Edges older than 20 trials rank equal. |

## Cost

With `generate_scenario.py --loops 100 --seed 9102` and rounds that go as planned, a sweep held for 935 loop-hours instead of 805.
The whole simulation of 400 loops (`--seed 9101`, one run each) took 3,734 loop-hours and 34 hours, against 3,534 and 29 at 6c6cb23; 7e6012e took 2,030.
Removing the bound from the calmest readings was not measured by itself. At 100 loops, the rounds with trains are about 45% of the cost. All loops hold for those because of
[weak relays](bugs/detection/weak_relays_false_coupling.md), so none of them was removed.
A fleet of two uncoupled loops holds each for 0.7 to 1.1 hours.

## Making them cheaper

With the checks of levels and of coupled pairs, washouts had grown to 274 of 1,214 loop-hours at 100 loops. Most were requested because ordinary drift moved the level between holds,
or because a pair was cleared before the first pass had supplied its free washouts. A request also withdrew the test for good, so a later free washout saved nothing.

Figures are ideal sweeps, one run per fleet. The first rows are `generate_scenario.py --loops 100`, seeds 5101 to 5104. The others are `generate_varied_scenario.py` with 60 loops.

| change | result |
| --- | --- |
| One look within the drift of two steady washouts covers a probe, unless a look has shifted the level. A hold is steady apart from the drift since the last one. A request lapses. | 1,214 to 940 loop-hours, and 1,750 requests to 400. |
| The line needs two washouts, and "near any steady level" no longer counts. | About 30 loop-hours more. It was needed: under a ramp of 12 noise units an hour, drift cancelled a masked step in 7 of 156 pairs, and in 4 before any change. |
| A washout covers the looks of its own hold, and a cohort shares its washouts' time. | Seed 6202 (held limit 25%, cap 240 trials): 902 to 633. Seed 6203 (cap 60 trials): 1,145 to about 980. No change on the first fleets. |
| A washout precedes a first pass of up to 4 holds, under a cap of over 175 trials. | Seed 6202: 633 to 327, which is 3.7 times its bound. Seed 6207: over 1,612 and unfinished to 1,161, with the previous row. Seed 6205, whose resources have level shifts, got **worse**: 1,223 to 1,348, because every probe then meets the test for a shift at its pulse. |
| A washout lasts 70 trials whatever the cap, unless `max_release_seconds` asks for more. | Not measured again. An earlier prototype gained 11% and 41% on two varied fleets. It is in all figures of varied fleets above. |

Steps that the sender's trials keep on were then cleared as follows. One resource has 52 loops, the release takes 50 trials, and each row has 78 pairs.

| size; threshold; ramp per hour | before | after |
| --- | --- | --- |
| 12; 0.785; 0 | 0 | 0 |
| 12; 0.75; 0 | 0 | 0 |
| 12; 0.785; 12 | 1 | 0 |
| 12; 0.77; -12 | 3 | 0 |
| 5; 0.77; 12 | 1 | 2 |
| 5; 0.3; 12 | 0 | 0 |

The first version cleared one pair in each of the first two rows. Both were older faults that fewer requests exposed:

- A hold's segment lacks the pulses that ended before its first reading, so a sender that had just pushed for other receivers seemed to have been at neutral. A washout now counts from the last of those pulses.
- Any hold with a look but no washout counted as a missed one, and two of those halved it. Only a hold that was planned for the pair, by `Hold.retested_senders`, counts now.

| not applied | why |
| --- | --- |
| Four steady washouts cover a look, whatever the levels. | The bound of 8% holds only if none was unsteady, not for a majority. With that condition, and only where levels cannot be compared, it gained nothing: 982 against about 980 on seed 6203. |
| A higher score for a rise after a steady washout | Rises are a tenth of the requests, and it would clear more small releases. |

What remains is 90 loop-hours at 100 loops. Of the holds, 7% are unsteady by chance. Under a cap of 60 trials a washout leaves room for few pulses, so it is still 40% of such a sweep.
