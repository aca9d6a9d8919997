# A washout that no trial preceded cleared a step that is released late

**Found by** an independent test of verdicts on real processes. A load rises by 50 noise units above position 0.3 and returns 30 trials later. One of 5 pairs was cleared with a bound of 1.04.

**Cause.** A steady washout covered all of the sender's looks. But it is also steady if no trial before its hold has started the response, as after a rest of 5 trials.
The looks were masked at a level of 150, and the washout was steady at 100. The pair is then cleared if the harmful probe is not pushed in that hold: it is already cleared, or its experiment is void.

1,225 simulated sweeps with the threshold at 0.3 to 0.7 had shown nothing. With 0.75, which few trials reach, 2 of 150 were cleared, and 2 of 150 with voided experiments.
With no trial and no push before the washout, it was 13 of 30. The real run left no readings, so it is not proven to be this case.

**Fix.** A steady washout covers a probe's looks only if each of them was within 4 times `min_effect` of such a washout's level. Otherwise the probe is pushed after a washout. None of those 330 is cleared.

**Cost.** Drift also moves the level between holds. Two fleets of `generate_scenario.py --loops 60` held for 621 and 680 loop-hours, against 510 and 646 without this check, and 518 and 565 before all three changes to washouts (one run each).

**Test.** `test_washout_that_no_trial_preceded_covers_no_look_at_another_level` in `tests/detection/test_masked_releases.py`.
