# A second diagnosis dropped the limit of a receiver whose verdict is helpful

**Found by** an independent test of limits. A diagnosis of a whole sender had found a harmful band on a side whose extreme helps. A diagnosis of
one pair then widened the range over it.

**Cause.** Only harmful verdicts were selected, and the helpful verdict counted as evidence against the band.

**Fix.** A diagnosis also measures each receiver that the previous one found harmed. If it cannot, that limit stays.

**Test.** `test_new_diagnosis_measures_a_helped_receiver_that_has_set_a_limit` in `tests/fleet/test_understated_curves.py`.
