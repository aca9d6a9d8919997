# A delayed channel that never settles keeps too large a noise unit

Status: open

**Found by** [simulations](raw-scale.md) with a delay of 20 s, a `min_effect` of 10 to 200, and every neighbour coupled. 4 of 100
fleets cleared 9 large couplings.

**Cause.** The pulses for such a `min_effect` are so short that every change between readings is part of a response.

**Tried.** [The check of coincidences](irregular-responses.md), a scale with the decays removed, and a bound from the calmest
readings. None has calm readings to work with here: in four fleets, most channels kept a unit of 4 to 290 times the true one. The
rate of clearances was not measured again.

**Test.** `test_delayed_channel_that_never_settles_has_its_true_noise_unit` in `tests/detection/test_open_bugs.py`.
