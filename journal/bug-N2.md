# No sweep of 20,000 or more loops was seen to end

Status: open

**Found by** the [runs at scale](../docs/scale.md). Both were stopped after 65 of their 168 plant hours, with 2 and 124 pairs open, and without a record of those pairs.

**Trace.** We logged every round of 1,000 simulated loops (`scenario generate --seed 811`, no faults), and each request once 12 pairs were left. All 59,068 pairs had a verdict after 35 rounds and 26 hours.
From hour 9 on, the open pairs fell in every round, by 15% to 60%. The last ones were suspects in their trains, and a confirmed slow coupling in its three sizing trains. No round stalled or was wasted.
A run of 4,000 loops was too slow for the cores at hand, and was stopped after two rounds.

**Open.** Rarer causes need more pairs to show, so this does not explain the two runs. They had node failures and late pushes, which this one had not. Their limits are unchanged: a sweep gives each open pair a reason at its deadline.

**Test.** None shows it: no fleet that a test can simulate did. `benchmarks/scale/measure_sweep.py` repeats the large run, and `vantra suspects` lists the open pairs that look coupled.
