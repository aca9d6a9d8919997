# Timeouts that appear long after a push are cleared on a channel that has shown none

Status: open

**Found by** simulations for [delayed_timeouts_misreported](delayed_timeouts_misreported.md). A push makes 60% of the readings time out, 16 trials later, and none times out at neutral.
Of 30 pairs, 6 were cleared and 24 were coupled. The bounds state a `lag_seconds` of 0, so the delay is beyond what the verdict claims, but a harm of 2,940 noise units is saved as uncoupled.

**Cause.** A clearance excludes a change of the rate at delays of up to 20 trials only for values that the channel is known to have. Otherwise the usual 4 trials apply.
In the one seed that was traced, the holds with a washout ended at most 11 readings after a pulse began, before its timeouts were due. If a hold does contain a few, they can pass for spikes.

**Partial fix.** If every extreme reading of a channel lies within 20 trials after one probe's pulses, that probe must exclude a rise of their rate at each delay, like one on a channel with timeouts.
A reading is extreme from 100 noise units and twice the fitted responses. Channels without one are not affected, nor are coarse sensors: in a hold of 95% error codes, the rule took the real readings for extremes, and two pairs stayed open.

| cleared | 2 loops, 60% after 16 trials, 50 seeds | 4 loops, 40% after 12 trials, 20 seeds | held hours of 3 uncoupled loops with 1% and 5% huge spikes |
| --- | --- | --- | --- |
| Before | 9 | 8 | 3.5, 4.1 |
| **That rule** | 4 | 4 | 4.9, 5.2 |
| The rule for every probe, after any extreme reading | 4 | 5 | 6.2, 13.0 |
| That, and each first look waits for 20 trials | 2 | 1 | not measured |

The last row held three generated fleets of 12 loops for 173 loop-hours instead of 155. It is not applied: it changes the holds of every channel, which the error rates would all have to be measured again for,
and it still clears some. The wait alone cleared 3 of 10, but it lowered the clearances of a plain step of 50 with that delay from 6 of 10 to 1.

**Left.** In 2 of the 4 remaining clearances of 40 traced seeds, no timeout had been recorded. The others had three.
With a `max_lag_seconds` of 20 trials on the channel, none of 10 seeds was cleared within 12 rounds, the 6 above included: 8 were coupled and 2 still open.

**Tests.** `test_first_late_timeout_keeps_the_pair_open` in `tests/detection/test_value_rates.py`. With the [long pushes](../../long-pushes.md) of a channel with at most six senders, none of the 10 seeds is cleared within 12 rounds in `test_delayed_timeouts_are_not_cleared_on_a_channel_without_timeouts_at_neutral` in `tests/detection/test_open_releases.py`.
