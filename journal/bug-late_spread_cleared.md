# A spread that is released late, and that the tuner's own trials keep on, can be cleared

Status: open

**Found by** `benchmarks/random_responses.py`, in 1 of 30 spreads. With a spread of 12 that is released 15 trials late, 8 of 10 pairs are cleared.

**Cause.** The tuner's trials raise the spread nearly as far as a push, and it outlasts the sender's lead. Nearly every reading is then noisy, so the
spread passes for the channel's noise. With a late release of the mean, the same leftover can pass for an effect of the sender's other probe.

**Tried.** [The calmest 8 readings](irregular-responses.md) bound the noise unit. That fixed large spreads wherever one hold had such a run.
A hold of all loops for longer than the release before a channel is calibrated might supply one, at a cost for every sweep. It was not built.

**Test.** `test_spread_that_the_own_trials_of_its_sender_keep_on_is_not_cleared` in `tests/detection/test_open_bugs.py`.
