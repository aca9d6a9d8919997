# `suggest_int` drew below a narrowed range

**Found by** an independent test of the connectors on real processes. With a recommended minimum of 7.8, a third of the trials applied 7.

**Cause.** `narrow_range` cannot know that a parameter whose read-back has fractions is drawn as an integer, and Optuna truncates a fractional lower bound.

**Fix.** `wrap_objective` rounds an integer distribution inward, on the grid of its full range. Pruning those trials alone would waste them.

**Cost.** None. Without the wrapper, the parameter needs `steps`.

**Tests.** `tests/agent/test_recommended_ranges.py::test_integer_is_drawn_within_a_fractional_range`.
