# Limits were too often unsafe beside a small or reversed slow part

Status: open for a slow part on a side whose short pulses harm by less than one tolerance. No test shows that case.

- **Found by:** the measurements in [sustained-checks.md](sustained-checks.md).
- **Symptom:** Over 1.25 tolerances were allowed by 7 of 80 limits for -4 + 12 noise units, and by 14 of 40 for 4 + 3 with a push
  of 570 s. At most 2.5% may be.
- **Cause:** One hold measures the steady-state gain to about 0.5. A prior of 0.5 for no slow part then decided, so the bound
  rarely applied. A gain that might be negative cost no second hold, and the few points of a confirmed slow part favored shapes
  that start late.
- **Fix:** Up to six holds sustain the extreme while the gain, given a slow part, could move a limit by over 7 levels and a fifth,
  or be negative. The bound uses a prior of 0.8 and covers sides from 1 tolerance instead of 1.5. A confirmed slow part's curve
  may exceed 1.25 tolerances with a probability of 1.5%. On new seeds, 1 of 60 and 2 of 60 limits are unsafe, and 0 of 60 for 4 +
  3 with the full push; see [the table](../docs/diagnosis.md#slow-parts). The second count is within chance of 2.5%, but does not
  prove it; it was 2 of 40 before the rule for negative gains.
- **Cost:** A diagnosis of 60 loops took 228 held loop-hours instead of 123, and 81 hours instead of 39, in one run each. It kept
  0.84 of the range instead of 0.83. With a slow part, 0.57 of the range is kept instead of 0.65.
- **Rejected:** A prior of 1 with three holds: 0 of 30 unsafe, but an irregular first-order response kept a third of its range. A
  prior of 0.5 with six holds: 4 of 40. Sides from 0.75 tolerances: 1 of 60, but the fleet kept 0.79.
- **Test:** `tests/diagnosis/test_sustained.py`, `test_slow_part_near_the_noise_leaves_a_safe_limit`. The rates are from
  `benchmarks/slow_limits.py`.
