# An actuator whose reach varies kept a limit incomplete

**Found by** an independent test of limits, on real processes, with an actuator that reaches 90% to 100% of each value. A retest ended the mark there. In simulation, one run kept it after a second sweep.

**Causes.**

- A push that was 1% shorter than all earlier ones counted as a guardrail's reduction. It closed a confirmed pair, whose verdict stayed provisional, so its receiver was `undecided`. One of 12 simulated sweeps ended so.
- A verdict's amplitude is that of its shortest push, and could lie only 2% below the diagnosis's furthest.

**Fix.** Both rules allow 6%. An open coupling pools such a push, as it does if the shorter push comes first, and its final verdict states the lower amplitude. None of the 12 sweeps then ends provisional.

**Left.** The agent voids a push whose read-back is far from its target, as it does for another writer. Two of the 12 sweeps ended `undecided` with `repeated_voids`, before and after the fix. On real processes, such voids also left one diagnosis incomplete.

**Tests.** `tests/fleet/test_varying_actuator.py`.
