# A retest took a neighbour's new coupling for noise, and cleared a harm

**Found by** an independent test of retests on real processes. After a sweep, `a` began to harm `b` by 8 noise units, and `n`, which reports no trials, moved it by 100. A retest of `a` cleared it with a bound of 26 or more, in 6 of 15 simulated retests.

**Cause.** From the fourth hold on, the noise unit accepts readings beside neighbours whose probes show no response. A retest does not push those, so their old clearances counted.

**Fix.** If a hold's changes exceed 1.5 times the earlier unit, a neighbour without a look in the stored readings counts as unscreened, and holds until the unit is measured. None of the 15 is cleared.

**Cost.** None unless the noise has grown. If `max_held_fraction` keeps such neighbours from holding, the retest takes 12 holds instead of 4, and can then still take them for noise; its bound states that size.
Without that limit, a pair whose noise had tripled ran 150 rounds and 98 loop-hours, and ended undecided.

**Test.** `tests/detection/test_retest_noise.py`.
