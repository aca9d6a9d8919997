# A large coupling that is active in only some experiments can be cleared

Status: open

**Found by** [simulations](test-decisions.md) of couplings that act for half of every 20 minutes.

**Cause.** Three were found. A response was fitted, weighed down as an outlier and then cleared. The pulses of a cleared pair were
not read, or were taken for another sender's late response. And a first look may fall into an inactive time.

**Tried.** The check of coincidences keeps a test's own fitted responses, and the pulses of a cleared pair count again if the
readings jump within them. In 18 fleets, that still cleared 5 pairs whose response had shown in four readings or more, where the
version before had cleared 7, both among about 70. A receiver whose pairs are all decided does not read its holds at all.
Reopening it needs a new budget and new tests, and was not built. No check can find a coupling that is inactive during its only
look.

**Test.** `test_large_coupling_that_is_inactive_in_the_first_round_is_not_cleared` in `tests/detection/test_open_bugs.py`.
