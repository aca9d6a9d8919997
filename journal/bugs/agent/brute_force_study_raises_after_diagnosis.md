# A study with `BruteForceSampler` raised for good after its range was narrowed

**Found by** an independent test of the Optuna integration, with an objective that suggests another parameter after the narrowed one.

**Cause.** A value outside the range was pruned at once. The sampler's tree then had it as a leaf, and from earlier trials as an inner node.

**Fix.** Before it is pruned, a trial suggests the parameters that earlier trials suggested after the same values.

**Test.** `test_study_goes_on_if_other_parameters_follow_the_narrowed_one` in `tests/agent/test_optuna_enumeration.py`.
