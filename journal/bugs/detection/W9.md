# A response that needs a longer push than screening uses is cleared

Status: open on channels with more than six senders

**Found by** simulations of a response that starts after a minute of load, and of an undeclared lag of 300 s.

**Cause.** A pulse of about a minute leaves no trace of the first, so no analysis can find it. The second is cleared only below the size that the contract covers at that lag.
The verdict states its longest push and its lag, and `max_lag_seconds` lengthens the pulses.

**Tried.** [long-pushes.diff](../../long-pushes.diff) gives a full probe's first push, and those after a coincidence, at least 10 trials or 150 s. One push by all senders
at once would be cheaper, but breaks the rule of one push on a resource.

| least push | 50 noise units after 4 trials of load: cleared, of 16 | after 8 trials | `generate_scenario.py --loops 60 --seed 9101`: held loop-hours; sweep hours |
| --- | --- | --- | --- |
| **None** | 13 | | 552; 25 |
| 10 trials | 0 | 0 | 560; 27 |
| 13 trials | | | 618; 32 |

So the earlier estimate of several times the cost was wrong: wider pulses need fewer retests. With the diff's sizing push for [W4](W4.md), the 400 loops of seed 9101 held for
4,258 loop-hours in 44 hours, against 3,563 in 33, with no miss, false detection or undecided pair.

With the whole diff, 6 of the first 338 detection tests failed. A linear response that is released 8 trials late was sized at -0.8 ± 0.2 instead of -20.

**The least push alone.** It cures the test below and W4's small slow part. It sizes that linear response within 0.3 of -20 on 8 of 8 seeds, so that failure comes from the diff's other parts or from the code of that time.
It was run on tests/detection in part, and on tests/planning, tests/simulation and the simulated diagnosis: about 950 tests, of which 18 failed, besides three expected failures that passed.

| failure | cause | state |
| --- | --- | --- |
| An inverse response sized at 15.3 instead of 8.8; an error of 3.8 on an effect of 5 | Two older bugs of [own shapes](imprecise_own_shape_missizes.md) | Fixed |
| An own delay of 17 s instead of 0 | One own pulse amid exploring neighbours gave a shape with an error of 15%, which replaced a lag with one of 3.5%. | Fixed: a rough shape replaces no precise lag |
| A withdrawn clearance on a quantized sensor | [An older bug](finer_quantum_keeps_noise_unit.md) | Fixed |
| Pulses filled 38% of their holds instead of over 40% | The planner took the least width for the gap between pulses too. | Fixed in long-pushes.diff |
| More frequent spikes were missed | The plant drew no spike in 10 readings, a chance of 1 in 1,024. | Its test allows for it |
| Five tests of reopened pairs | Their setup needs one pair to stay open, and both ended in the same round. | Its setup ensures that |
| Two tests of a round's contents | A round holds fewer of the longer pushes: 31 of 40 senders, and 4 experiments instead of over 5. | Open |
| **A spread of 15, released 8 trials late, was cleared** on 1 of the first 5 seeds | The noise unit ended at 13 instead of 1. It was 7 after the first hold, and no washout corrected it. | Open |
| A noise unit of 4.8 instead of 1 on a delayed channel with strong neighbours | Not traced | Open |
| One of 6 pairs ended as `unknown_lag` under frequent level shifts | The shifts passed for drift, so the pair was abandoned after 10 experiments. All 30 pairs of five ideal sweeps of that plant got a verdict. | Open |
| A false coupling beside ten relays, all of which held | Its p-value was 0.006. It was not separated from chance. | Open |
| The simulated diagnosis kept 0.787 of the range, against at least 0.80 | No check failed, and no harm remained. The bound on an unseen slow part narrowed three limits of one sender, one from 84% to 55% of its side after a sustained check of 0.61 ± 0.21 tolerances. That cost 49 of the 609 scored steps, or 0.08. The score has only ten sides, so one sender's noise decides it. | Open |

**Why it is not applied.** It replaces one wrong clearance by another, and the last five rows are worse results for users. long-pushes.diff has its three repairs above.
The next step is to trace why a washout does not correct that noise unit, which the delayed channel may share.

**Partial fix.** The [duration rule](../../long-pushes.md) requires the long push last, and only on channels with at most six senders.

**Test.** `test_response_that_needs_two_minutes_of_load_is_not_cleared` in `tests/detection/test_open_bugs.py`.
