# A large coupling that is active in only some experiments can be cleared

Status: open

**Found by** [simulations](../../test-decisions.md) of couplings that act for half of every 20 minutes.

**Cause.** Three were found. A response was fitted, weighed down as an outlier and then cleared. The pulses of a cleared pair were
not read, or were taken for another sender's late response. And a first look may fall into an inactive time.

**Tried.** The check of coincidences keeps a test's own fitted responses, and the pulses of a cleared pair count again if the
readings jump within them. In 18 fleets, that still cleared 5 pairs whose response had shown in four readings or more, where the
version before had cleared 7, both among about 70. A receiver whose pairs are all decided does not read its holds at all.
Reopening it needs a new budget and new tests, and was not built. No check can find a coupling that is inactive during its only
look.

A second attempt kept a test open for three more looks after a step within one of its pulses, and varied the length of repeated trains, which had recurred exactly at the
period of the response. The first alone did not help: 22 of 165 pairs whose response had shown in any reading were cleared, against 8 of 71. First pushes of 10 trials alone
left 7 of 274. All three are in [long-pushes.diff](../../long-pushes.diff), which is [not applied](W9.md). Only the first pushes helped, and
they clear a spread that is released late, so the other two were not applied without them. A third of the pairs show nothing in their only look.

The [rule on raw readings](../../raw-readings-rule.md) does not fix it: 2 of the test's 48 pairs were still cleared. The [duration rule](../../long-pushes.md) adds two later looks on channels with at most six senders,
and none of the 48 is cleared. A coupling that is inactive during all looks still is.

**Test.** `test_large_coupling_that_is_inactive_in_the_first_round_is_not_cleared` in `tests/detection/test_open_bugs.py`.
