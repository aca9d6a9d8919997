# Washouts: responses that the sender's own trials keep on

## Problem

If a response is released late and ordinary trials trigger it, it is at its full size when a hold begins. A push then changes nothing, so no fit and
no check of coincidences can see it. The trial logs cannot either: such a response never turns off while the tuner runs. Only a long interval at neutral shows it.

An earlier remedy for spreads took the calmest 8 readings of the sweep as the noise. Any idle interval then
[collapsed `min_effect`](bugs/detection/calm_interval_collapses_min_effect.md) and [listed a false spread](bugs/detection/calm_interval_lists_false_spread.md).

## Design

`detection/inference/washout.py` keeps a few counts per pair and channel, and [docs/detection.md](../docs/detection.md#washouts) has the rules.

- The washout is requested last, when nothing else keeps the pair open. In a large fleet most pairs have had one by then, in the holds of other senders' pulses.
  A washout before every first look would have halved the pulses of the first rounds, and shortened the long ones of slow channels.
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
