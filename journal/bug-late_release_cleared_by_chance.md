# A step that is released 30 trials late was once cleared

Status: open

**Found by** an independent test of verdicts on real processes. A load rises by 50 noise units above position 0.3, which the sender's trials reach, and returns 30 trials later.
One of 5 pairs was cleared with a bound of 1.04, although [washouts](bug-slow_release_below_trials_cleared.md) cover that release. It was seen once.

**Not reproduced.** No simulated seed was cleared. The runs stop early, so a pair that was still open may have been cleared later; an uncoupled pair takes about 4 rounds.

| Two loops | rounds | cleared | cleared at 338d499 |
| --- | --- | --- | --- |
| Default settings | 5 or 8 | 0 of 301 | 0 of 310 |
| A rest of 5 trials, as in that test | 5 | 0 of 500 | not run |
| The same, where all but one pair ended as coupled | 25 | 0 of 165 | 0 of 110 |
| A threshold of 0.55 or 0.7 | 5 | 0 of 259 | not run |
| Real processes, 3 runs of 50 s, after which all pairs were open | | 0 of 18 | not run |

These runs show no regression, and cannot exclude one that needs real timing.

**Cause.** Unknown. One guess was that no trial of a short rest renews the response, so that a steady washout covers earlier, masked looks. The runs with short rests do not support it.
The simulated sweep has no late pushes or voided experiments, which the real runs had.

**Tried.** No fix, for lack of a cause.

**Test.** None, because no seed shows the bug.
