# Effects on a channel with a rejected or inverse step could be 30% too large

**Found by** `test_effect_is_the_steady_state_change[rejected]`, which began to fail with [washouts](../../washouts.md). Two effects on one receiver were 27% and 31% too large, 2.4 stated errors.
Tracing the failures under [longer first pushes](W9.md) showed two more ways to a wrong size.

**Causes and fixes.**

| cause | effect | fix |
| --- | --- | --- |
| Short own pulses gave a lagged fraction of -1.4 instead of -2, with a stated error of 7%. Sizes took that shape as exact, and only added its error afterwards. | 8.9 instead of 6.8 | Beyond an error of 4%, the size is a mixture over nine variants of the shape, and one train with pulses of three time constants selects among them. |
| A probe's own shape had to beat only the lag that approximates the channel's shape. | 15.3 ± 0.7 instead of 8.8, as a delayed response | It must beat the channel's shape too. |
| A strong neighbour's slow response passed for an own shape with a time constant of 500 to 600 s, in a hold of 1,000 s. Short pulses never refuted it. | 3.8 ± 3.8 instead of 5, and a false effect on the other probe | A hold must last for two time constants after the first own edge. |

The table has fleets of 4 loops from `tests/detection/linear_plant.py`, on seeds from 0. It predates the third fix's final form.

| step response | effects | root mean square deviation | largest | beyond two errors | sweep hours, in all |
| --- | --- | --- | --- | --- | --- |
| Rejected, before | 37 | 11.0% | 31% | 3 | 44.5 |
| Rejected, after | 37 | 6.9% | 23% | 4 | 51.0 |
| Inverse, before | 24 | 11.8% | 38% | 3 | 42.5 |
| Inverse, after | 24 | 4.1% | 9% | 0 | 45.3 |

**Cost.** Those sweeps take 7% to 14% longer. Channels of first order are not affected.

**Tried.** First pushes of 10 trials for all senders also pass the test, but [are not applied](W9.md). A receiver cannot request its own pulses, because it does not push
once its own receivers have their verdicts. Rejecting only a time constant at the bound of the search left 2 of 12 fits with 503 s and 533 s.

**Tests.** In `tests/detection/test_own_shape.py`: that case, `test_inverse_response_is_not_sized_as_a_delayed_one`, `test_slow_response_of_a_strong_neighbor_is_not_learned_as_an_own_shape`.
