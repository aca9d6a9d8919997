# A delayed violation was charged to the next sender, and its cause kept full amplitude

**Found by** an independent test of leases and stops on real processes, without a fault.

**Cause.** Only the last planned experiment before the report was a suspect, even if it had no lease. Finished rounds, voided
pushes and quarantined ones were never suspects.

**Fix.** The readings cannot tell the push in force from an earlier one with a delayed effect, so every sender whose lease shows a
push within the delay is halved. Two rules bound the harm to the innocent. Two such senders do not push in close succession, so a
repeated violation has one suspect. And one that proves uncoupled, while another suspect explains the violation, is measured again
at its earlier amplitude before the sweep ends. The cost is that measurement, and the denied experiments. An innocent suspect that
is coupled to the reporting loop stays at half amplitude.

**Tried.** Halving all suspects alone left an uncoupled neighbour cleared at only half amplitude, and halved another twice.
Exempting the reporting loop's own earlier push avoided the latter, but missed a delayed effect on its own channel.

**Test.** `tests/coordinator/test_violation_attribution.py`; the guardrail tests of `tests/coordinator/test_sweep_faults.py`;
`tests/simulation/test_safety_schedules.py`.
