# Limits were too often unsafe beside a small or reversed slow part

- **Found by:** the measurements in [sustained-checks.md](../../sustained-checks.md).
- **Symptom:** Over 1.25 tolerances were allowed by 7 of 80 limits for -4 + 12 noise units, and by 14 of 40 for 4 + 3 with a push
  of 570 s. At most 2.5% may be.
- **Cause:** One hold measures the steady-state gain to about 0.5. A prior of 0.5 for no slow part then decided, so the bound
  rarely applied. A gain that might be negative cost no second hold, and the few points of a confirmed slow part favored shapes
  that start late.
- **Fix:** Up to six holds sustain the extreme while the gain, given a slow part, could move a limit by over 7 levels and a fifth,
  or be negative. The bound uses a prior of 0.8 and covers sides from 1 tolerance instead of 1.5. A confirmed slow part's curve
  may exceed 1.25 tolerances with a probability of 1.5%. On new seeds, 1 of 60 and 2 of 60 limits are unsafe, and 0 of 60 for 4 +
  3 with the full push; see [the table](../../../docs/diagnosis.md#slow-parts). The second count is within chance of 2.5%, but does not
  prove it; it was 2 of 40 before the rule for negative gains.
- **Cost:** A diagnosis of 60 loops took 228 held loop-hours instead of 123, and 81 hours instead of 39, in one run each. It kept
  0.84 of the range instead of 0.83. With a slow part, 0.57 of the range is kept instead of 0.65.
- **Rejected:** A prior of 1 with three holds: 0 of 30 unsafe, but an irregular first-order response kept a third of its range. A
  prior of 0.5 with six holds: 4 of 40. Sides from 0.75 tolerances: 1 of 60, but the fleet kept 0.79.
- **Test:** `tests/diagnosis/test_sustained.py`, `test_slow_part_near_the_noise_leaves_a_safe_limit`. The rates are from
  `benchmarks/slow_limits.py`.

## Sides whose short pulses harm by less than one tolerance

- **Symptom:** 6 of 21 limits were unsafe for 1.5 + 2 noise units, and 7 of 21 for 0.5 + 3.
- **Cause:** The bound is a multiple of the short pulses' harm, so it exempted these sides. A side outside the harmful corners was never sustained.
- **Fix:** These sides are sustained together at their limits, and their steady-state harm is estimated from those holds alone, with a prior of 0.5
  for a slow part on the scale of the tolerance. The holds repeat until a harm of 1.25 tolerances is ruled out or confirmed, up to 12. The last hold
  of a diagnosis checks the final limits. On new seeds, 1 of 240 limits is unsafe, which bounds the rate of the two responses together by 2.0% at 95% confidence; see
  [the table](../../../docs/diagnosis.md#slow-parts). For a side that short pulses help, see [its entry](slow_harm_on_helpful_side.md).
- **Cost:** A response of 1.5 without a slow part takes 6.9 sustained holds instead of 1.3, and keeps 0.96 of its range instead of 0.99 (21 seeds).
  The cost for a fleet is not measured: the simulation of 60 loops did not finish within 800 s on a loaded machine.
- **Rejected:** Adding these holds to the main fit, and bounding the slow part on the assumption that there is one. A time constant of half the push
  is nearly a drift, so its error was still 1.2 noise units after 8 holds, and sides without any effect lost up to half of their range.
- **Test:** `test_slow_part_on_a_side_with_a_small_fast_harm_leaves_a_safe_limit`.
