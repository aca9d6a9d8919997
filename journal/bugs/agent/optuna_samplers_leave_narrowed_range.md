# Two Optuna samplers broke `narrow_range`

**Found by** an independent test of the connectors. Inside `wrap_objective`, `GridSampler` applied values outside the range,
and `BruteForceSampler` raised `ValueError` after one trial, which ended the tuner (A14).

**Cause.** The study stores the full range and the sampler got the narrowed one. `BruteForceSampler` compares the two,
`GridSampler` ignores bounds, and nothing checked the value. A twin: a disturbed trial was repeated with its old value
after the range had changed.

**Fix.** Samplers that enumerate get the full range, and any sampled value outside the narrowed one prunes its trial before
the objective sees it. Clamping would measure a bound many times under other values' names. Pruned trials count toward `n_trials`.

**Tests.** `tests/agent/test_optuna_enumeration.py`.
