# An immediate effect of one probe hides a late-released harm of the other

Status: open

**Found by** an independent test of verdicts on real processes. The high side harms by 50 noise units, is released after 30 trials, and the sender's trials keep it on.
The low side helps by 8 at once. The final verdict lists only -8, and `vantra pair` calls the sender helpful: 10 of 10 pairs, and 11 of 11 in simulation. Simulations of 338d499 give the same.

**Cause.** A confirmed pair requests no washout. `list_doubtful_tests` in `further_probes.py` measures a masked probe again only on a channel where a late release is already known,
and this one is never seen without a washout. It is the rest of [late_release_lists_false_probe](bug-late_release_lists_false_probe.md).

**Tried, not applied.** `list_doubtful_tests` also takes a channel on which `mark_masked_tests` marks a test of the sender. All of 12 simulated verdicts then listed the harm, at 49.8 to 50.2.
But one of them sized the low probe at +23.7 instead of -8, and the sweeps took 7 to 10 rounds, once 38, instead of 4 or 5.
Any coupled pair that has had no washout would pay for one. That cost and the error rates were not measured.

**Test.** `test_late_release_is_listed_beside_an_immediate_effect_of_the_other_probe` in `tests/detection/test_open_releases.py`.
