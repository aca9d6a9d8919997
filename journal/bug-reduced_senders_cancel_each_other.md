# After one violation with two suspects, most experiments were cancelled

**Found by** an independent test of the guardrail fixes on real processes: 53 of 99 experiments were void, with no further violation,
while their loops were held.

**Cause.** [The rule against close succession](bug-delayed_violation_blames_next_sender.md) applied between any two reduced senders if
either had ever shared a violation. It also counted planned predecessors that it had denied, so a run of them lost all but the first.

**Fix.** It applies only between suspects of one violation, and an experiment that it denies does not count.

**Cost.** The planner does not know the rule, so where it plans two such suspects in succession, the later experiment is still
cancelled and planned again. Teaching it needs a new constraint in the scheduler's kernels; that was not tried.

**Test.** `test_reduced_sender_gets_a_lease_unless_its_other_suspect_has_just_pushed` in `tests/coordinator/test_violation_attribution.py`.
