# A response that outlasts a washout, and that the sender's trials keep on, is cleared

Status: open

**Found by** reading the design of [washouts](../../washouts.md): a step of 50 noise units that is released 120 trials late is cleared.

**Cause.** A washout lasted 70 trials under every cap, and the verdict did not say so.

**Fixed.** A washout grows to half of the cap plus 10 readings, up to 250 trials, and the search of shapes covers such releases. Releases of 100 trials under a cap of 240,
and of 120 under one of 480, were confirmed and sized within 0.3 in 18 of 18 pairs, for 14 and 22 loop-hours. With the old search, 4 of 6 ended as inconclusive after 76 to 115.
Each bound [states the release that it rules out](short_washout_clears_late_release.md), so the clearance claims no more than was measured.

**Cost.** None under the default cap. Under a longer one, each washout is longer by half of the excess.

**Left.** Under the default cap, the pair is still saved as uncoupled, for releases of up to about 15 minutes. If the release outlasts the cap, and the trials between two holds renew it,
the response is on at every reading. The readings then equal those of an uncoupled pair with another baseline, at the ends of holds and under every logged trial too, so no test can tell the two apart.
A washout of the whole default cap would expose releases of up to about 100 trials, but leave no room to confirm them. It was not built.

**Test.** `test_release_that_outlasts_a_washout_is_not_cleared` in `tests/detection/test_open_releases.py` shows what is left, and `tests/detection/test_washout_lengths.py` the rest.
