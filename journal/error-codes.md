# Error codes among the readings

## Problem

The noise unit includes bursts, and caps only its four largest changes. From the third 65535 on, it was thousands of times the noise, and so was `min_effect`.
A limit on the size of a change had been [rejected](idle-channels.md), because recorded series have real spikes as large.

## Decision

Real spikes carry noise, and a code repeats exactly. But so does a trip or a saturation, which is a coupling. There are two stages (`readings/error_codes.py`):

1. A value with abrupt runs, more of them than its surroundings explain, is *isolated*. It stays out of the noise unit, and its readings remain.
2. After two runs that no pulse and no exploration can have caused, it is an *error code*, and is dropped from the stored readings too.
   A look whose response may be a dropped run clears nothing.

The off state is now the error code 0, with its earlier rule of recognition. A count's rest value is its `idle_value`.

Six fleets of 8 loops with 72 couplings of 3 to 12 noise units, on seeds that development did not use. Each cell is at 67e9a15, then at 037785f.

| failed readings | cleared | no verdict, of 336 | held hours |
| --- | --- | --- | --- |
| 1% are NaN | 0; 0 | 0; 0 | 45; 45 |
| 1% are 65535 | 9; 0 | 0; 0 | 50; 50 |
| 2% are -1, at a level of 100 | 18; 0 | 0; 0 | 50; 54 |
| 5% are -9999, in runs of 1 to 9 | 9; 0 | 1; 4 | 109; 124 |

These sweeps were stopped after 60 rounds. From seed 41000, the 21 contract cases (3 resources) and the 26 kinds of signal (16 loops) had identical counts and hours,
before the last change below, which only makes isolation rarer. After it, so had 14 of the 15 recorded series; the other held for 14% less.

## What failed

| design | result |
| --- | --- |
| Only the first stage | With 10% codes, 250 held hours against 33 with NaN, and 13 of 32 units were still inflated. |
| Dropping at once, and restoring a value that follows one probe's pulses | Single codes cost as little as NaN. But 2 to 8 of 60 trips were cleared, from holds that had lost their response. |
| Counting spontaneous runs in the stored readings | 11 of 60 delayed trips got no verdict. Stored runs lack their stuck readings, and the own pulses are unknown. |
| Only senders with a fitted response count as causes | 15 of 60 delayed trips got no verdict. Now every sender counts until it is cleared with the value isolated, and all 60 are found. |
| A gap to all other readings of the hold | An own transient passes through a code of -1. The gap is now to the adjacent readings. |
| No limit on the density nearby | CPU percentages lie on uneven lattices. Their common values were isolated, and three recorded series cost 1.4 to 3.3 times as much. |

## Left

- Runs about as long as a pulse rarely count as spontaneous, so they stay in the readings. One can also pass for a delayed own response.
- A push that only raises the rate of a code is not a coupling, as with NaN. One that always causes it ends as `missing_readings`.
- A trip to 0 that a neighbour's exploration also causes still passes for the off state, and ends as `missing_readings`.
- Adjacent codes, and a code in most readings, were [fixed later](bugs/detection/W7.md).
