# Some seeds gave no safety schedule

**Found by** `benchmarks/fault_schedules.py --safety`: seeds 3400020 and 3400054 raised `IndexError` before their run.

**Cause.** The generator picks one sender without a fence to go without a guardrail. All senders of those fleets were fenced.

**Fix.** It then removes the fence of one. Every other seed gives the same schedule as before.

**Test.** `test_schedule_has_an_unguarded_sender_although_every_actuator_is_fenced` in `tests/simulation/test_safety_schedules.py`.
