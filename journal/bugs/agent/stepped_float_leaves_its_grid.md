# A float with a step left its grid when its minimum was narrowed

**Found by** an independent test of the Optuna integration. The study also stored a second distribution.

**Cause.** Only an integer's narrowed bounds were aligned to the steps of the full range.

**Fix.** Every distribution with a step is aligned, in decimal arithmetic as in Optuna.

**Test.** `test_stepped_float_stays_on_the_grid_of_its_full_range` in `tests/agent/test_optuna_enumeration.py`.
