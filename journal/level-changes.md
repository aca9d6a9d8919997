# Level changes that one sender may have caused

## Problem

On [composed plants](composed-plants.md) from seed 36000, 10 of 300 strong couplings were cleared. With 19 earlier seeds that were still cleared, plots of the readings beside the pulses gave five classes.

| class | plants | evidence in the sweep | remedy |
| --- | --- | --- | --- |
| The response needs a longer push: a queue, a thermostat, a relay behind a lag. | 9 | None, or one shift | [Long pushes](long-pushes.md) |
| A tank or a latch moves once, early, and stays there. | 11 | One lasting step or ramp | This rule |
| The level ramps or switches in only some pulses, and the model fits that as drift or shifts. | 5 | Changes that begin in one probe's pulses | This rule |
| A moving median or maximum keeps the own transient, which inflates the noise unit. | 2 | A large stated bound | None |
| A gain is too low at the sweep's time of day. | 2 | None | Later sweeps |

The [saturation rule](saturated-channels.md) saw only steps between two readings, needed two of them, and was off wherever any other sender had shown any response.

## Design

`rules/level_changes.py` finds steps and ramps in all stored holds without a fit, and `rules/latches.py` attributes them. [docs/detection.md](../docs/detection.md#saturated-channels) has the conditions.

- **A change is measured over 10 trials**, so a ramp and a lagged step count, and so does the difference between two holds. Its threshold grows with the lower quartile of all such differences, which keeps cycles and random walks out.
- **Another sender's response raises the threshold** to four times its size, and no longer turns the rule off.
- **One change in a pulse requests longer pulses.** That costs four holds of one pair, and lets the model confirm thermostats and slow latches.
- **A level that never returns leaves its senders without a verdict**, but only those whose pulses may have moved it. An unrelated deployment costs those pairs until a retest.
- **Changes during the sender's own trials do not count against it.** A relay that the trials switch had outvoted its own pulses.

Candidates were tried on saved channels at the moment of their clearance: 25 of those plants, 8,554 clearances of a generated fleet and 305 on real traces.

## What failed

| attempt | result |
| --- | --- |
| Any difference between two holds counts | A daily cycle moved one generated channel by 50 noise units in a gap of four hours. Gaps of an hour or more are now ignored. |
| The net change of several steps counts as lasting | Frequent shifts of 5 noise units added up to one. A single change must now be six times the upper decile of the others. |
| A hold of error codes has a level | The return from 0 to the usual readings ended every pair. |
| The own transient ends after five time constants | A rejected own step lasts far longer than its lag. The mask now follows the own shape and the transient's size. |
| The chance of the changes uses all of the sender's pulses | Looks at the other probe filled the holds, and diluted four of four changes. Each probe is now tested too. |
| Frequent changes that inflate the noise unit count | Evenly spaced pulses met a periodic job in 22 of 28 cycles. The raw readings test those. |
| A chance of 10% ends the pair | With ramps and smaller changes, random shifts reached it. |
| Any changes that gather in the pulses end the pair | A neighbour that reports no trials optimized during the requested pulses, and held for the other looks. Changes of random signs amid such trials now end no pair. |

## Hidden harms

A tank at its limit shows the harmful probe only after the helpful one has moved it. In one plant, the model had fitted both ramps at 41 standard errors, and step tests from the limit then removed the harm. Such a ramp now stays listed.

Where no pulse happens to follow a helpful one, the harm is still hidden. Requesting both probes in up to six further holds changed the result of none of eight simulated tanks and two composed plants. Most of the tanks never made the request, because their pairs stayed open. It was not kept.

## Results and cost

On the unseen seeds 39000 to 39299, 5 of 300 were cleared and one harm was hidden, so **both targets are still missed**. Three of the five and the harm have a moving maximum, whose own transient outlasts the fitted own lag.
That class is now the largest. A latch behind a delay of 90 s and a thermostat behind backlash that never moved are the other two.

The rule requested nothing in six generated fleets of 100 loops, and at most 2.1 loop-hours in each of 24 fleets of 6 loops. On 12 real traces, 17 of 1,800 pairs ended as `irregular_response` although they were uncoupled.
The nine that were traced had met a real level shift. That is the price of not clearing a latch that moves once.
