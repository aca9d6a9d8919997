# A neighbour without a log shifts a baseline, and small slow parts counted as harmless

Status: open

- **Found by:** reviews of [effect sizes](../../effect-sizes.md) and of the harm in ordinary operation.
- **Symptom:** Beside an offline neighbour with a quadratic coupling of 30 noise units, a baseline of 100 is stated as 105.6. With
  4 noise units at once and 2 slow ones, trials at 1.3 tolerances counted as harmless, which can end an alert.
- **Cause:** The readings contain the mean effect of the neighbour's trials. The curves had no unconfirmed slow part.
- **Fix:** Only the second part is fixed: a result has the `steady_ranges` that [the bound](W3.md) gives, and a trial beyond
  them is unmeasured. That does not cover a side whose short pulses harm by less than one tolerance. The first part is open. A
  coupled neighbour that merely sends no log is held, and shifted no baseline by over 0.8 in 12 sweeps. For one that neither holds
  nor logs, no reading shows the level at its neutral, and no analysis can: a higher level with that neighbour's fluctuation as its noise gives the same readings. The verdict names it in `unheld_loops`, and the shift affects percentages
  and ranks, not sizes.
- **Test:** `tests/diagnosis/test_sustained.py`, `test_trial_that_a_small_slow_part_makes_harmful_never_counts_as_harmless`;
  `tests/detection/test_baseline.py` is an expected failure.
