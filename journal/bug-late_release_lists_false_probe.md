# A response that is released late can be listed for the other probe too

Status: open

**Found by** an independent test of washouts on real processes. A harm of 50 noise units on the high side was released after 8 trials. In 2 of 19 final
verdicts, the low probe had an effect too. The pair itself is rightly coupled.

**Trace.** In 20 simulations, one lists the low probe at 49.1 +- 1.3, and two at 0.5 and 0.6, where it has no effect. Only a verdict's first effect is confirmed by a
train. The others come from screening, where the edge of a response that the sender's trials or the other probe have left on can fall into a pulse.

**Not tried.** Listing a further effect of a sender with a late release only from pulses that followed a washout, or after a train of its own.

**Test.** `tests/detection/test_late_release_probes.py`, expected to fail.
