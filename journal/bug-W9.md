# A response that needs a longer push than screening uses is cleared

Status: open

**Found by** simulations of a response that starts after a minute of load, and of an undeclared lag of 300 s.

**Cause.** A pulse of about a minute leaves no trace of the first, so no analysis can find it. The second is cleared only below the size that the contract covers at that lag.
The verdict states its longest push and its lag, and `max_lag_seconds` lengthens the pulses.

**Tried.** [long-pushes.diff](long-pushes.diff) gives a full probe's first push, and those after a coincidence, at least 10 trials or 150 s. One push by all senders
at once would be cheaper, but breaks the rule of one push on a resource.

| least push | 50 noise units after 4 trials of load: cleared, of 16 | after 8 trials | `generate_scenario.py --loops 60 --seed 9101`: held loop-hours; sweep hours |
| --- | --- | --- | --- |
| **None** | 13 | | 552; 25 |
| 10 trials | 0 | 0 | 560; 27 |
| 13 trials | | | 618; 32 |

So the earlier estimate of several times the cost was wrong: wider pulses need fewer retests. With the diff's sizing push for [W4](bug-W4.md), the 400 loops of seed 9101 held for
4,258 loop-hours in 44 hours, against 3,563 in 33, with no miss, false detection or undecided pair.

**Why it is not applied.** With the whole diff, 6 of the first 338 detection tests failed, and their causes were not traced. A linear response that is released 8 trials late was
sized at -0.8 ± 0.2 instead of -20, more frequent spikes were missed once, two sizes had errors of over 70%, and two sweeps withdrew a clearance. The other tests were not run.
The next step is to apply only the least push, and to trace what still fails.

**Test.** `test_response_that_needs_two_minutes_of_load_is_not_cleared` in `tests/detection/test_open_bugs.py`.
