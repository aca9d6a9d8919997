# After one violation with two suspects, most experiments were cancelled

**Found by** an independent test of the guardrail fixes on real processes: 53 of 99 experiments were void, with no further violation,
while their loops were held.

**Cause.** [The rule against close succession](delayed_violation_blames_next_sender.md) applied between any two reduced senders if
either had ever shared a violation. It also counted planned predecessors that it had denied, so a run of them lost all but the first.

**Fix.** It applies only between suspects of one violation, and an experiment that it denies does not count.

The planner keeps a suspect's resources free for that time after each of its jobs. With three suspects, a sweep had 7 cancelled
experiments before, and has none.

**Cost.** Those resources are idle for three lags and three trials after such a job. Suspects that share no resource, and reach the
guardrail through a channel with several, are still only kept apart by the denial.

**Test.** `test_reduced_sender_gets_a_lease_unless_its_other_suspect_has_just_pushed` in `tests/coordinator/test_violation_attribution.py`,
and `test_no_experiment_is_cancelled_for_following_another_suspect` in `tests/coordinator/test_reduced_senders.py`.
