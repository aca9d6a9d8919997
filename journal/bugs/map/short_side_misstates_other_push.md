# A verdict scaled every push by the side on which the actuator stopped short

**Found by** an independent test of changing fleets, on real processes. The actuator stopped at -0.9 and reached 1. The verdict stated +40 at 0.9, where the effect was 8.
For the same reason, a clearance of the reached side did not end its alert, and a growth there counted as the result of a larger amplitude.

**Cause.** The agent reported one fraction per experiment, which may have several probes, and the pair kept one amplitude, the smallest.

**Fix.** The agent also sends each pulse's values, in the field that diagnoses use. `detection/push_amplitudes.py` keeps the smallest amplitude by probe and parameter, and
`Verdict.parameter_amplitudes` lists the probes that exceed `amplitude`. The stated pushes, their coverage, the change and alert rules and the curve bounds use it.
`amplitude` stays the smallest, so the status, `resolved` and the guardrail margins stay conservative. A diagnosis's prior also keeps it: its own pushes decide the curves.

**Cost.** A trailing field in `Verdict` and in `PairEvidence`, empty unless an actuator stops short. 7e6012e decodes both, and ignores it.

**Limit.** An agent of 7e6012e reports only the smallest fraction. Its experiments with a single probe, such as a confirmation, still give that probe's amplitude; other probes are stated at the smallest.

**Test.** `tests/fleet/test_short_sides.py`.
