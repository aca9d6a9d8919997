# A response that was released late could be listed for the other probe too

**Found by** an independent test of washouts on real processes. A harm of 50 noise units on the high side was released after 8 trials. In 2 of 19 final
verdicts, the low probe had an effect too. The pair itself was rightly coupled.

**Cause.** Only a verdict's first effect is confirmed by a train. Until the release is modelled, its edges lie in or after the other probe's pulses, and a delayed or
very slow shape of that probe fits them. That shape then stayed. The many looks also gave chance effects of 0.5 more opportunities to pass three errors.
The reverse happened too: a true response of the other probe, which the trials kept on, stayed cleared, because a confirmed pair requested no washout.

**Fix.** `further_probes.py` discards the looks at each such probe once the pair is confirmed, and measures it alone, after washouts. A late release of a confirmed pair
needs 4 looks, because two gave 24.5 ± 0.9 for 20. The refit that refines a delayed release gives its looks the prior of their effect: level shifts had replaced the rise, and left -3.8 ± 7 for 20.
That prior for every shape kept false ones on a delayed channel with strong neighbours, whose noise unit ended at 2.6.

| 24 seeds each, two loops | false probes before | after | held loop-hours before | after |
| --- | --- | --- | --- | --- |
| Release of 8 trials | 3 | 0 | 6.9 | 7.5 |
| Release of 20 trials | 2 | 0 | 7.8 | 8.4 |

The hours are without the rule of 4 looks. Pairs without a late release pay nothing.

**If both probes have a late release,** their releases add up at the start of each hold, and the search for the second probe's shape took that fall for one large, slow response:
49 to 114 instead of 20, in 3 of 40 pairs. While a sender's probes are measured again, the readings until its known release is over are dropped. None of 60 pairs then had such a size.
One still lists the second probe with the wrong sign, at a delay that fits its release, and three end undecided.

**Tests.** `tests/detection/test_late_release_probes.py`.
