# `BruteForceSampler` inside a `PartialFixedSampler` still raised in a narrowed range

**Found by** an independent test of the fix for [the enumerating samplers](optuna_samplers_leave_narrowed_range.md) (A14).

**Cause.** That fix looked only at the type of the study's own sampler.

**Fix.** It looks through `PartialFixedSampler`.

**Test.** `test_wrapped_sampler_enumerates_the_narrowed_range` in `tests/agent/test_optuna_enumeration.py`.
