# A train on a channel around 0 passed for a change of the sensor's gain

**Found by** `test_delayed_channel_that_never_settles_has_its_true_noise_unit`, which failed after an unrelated change had altered the order of holds. Its seed had passed by chance: the next seed failed before that change.

**Cause.** The channel's level is 0, and its responses are thousands of noise units. A train raises the changes and the level alike, and the fit leaves much of a slow response.
So [`has_gain_changed`](gain_change_clears_coupling.md) restarted the channel. Later holds had no settled readings, and the noise unit ended up to 12 times too large, which can clear couplings.

**Fix.** A gain also scales the peaks. There is no restart if the calm readings already reach the noisy ones' typical level, and the peaks differ by less than 10 times.
Nor is there one if 16 consecutive noisy changes are as small as the calm ones.
On 12 seeds, every noise unit is then between 0.8 and 1.3.

**Test.** That test, on three seeds, with the assertion that no channel restarts.
