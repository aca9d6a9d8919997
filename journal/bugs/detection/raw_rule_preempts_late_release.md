# Under a short cap, the raw rule can take a late release for another probe's response

Status: open

**Found by** a release of 30 trials under an agent's cap of 40, in one of three seeds. The pair is never cleared, but ends as `inconclusive` instead of `too_slow_for_cap`.

**Cause.** Washouts leave each hold one pulse of two trials, and the release falls at the same time in each. After 16 looks, the
[rule on raw readings](../../raw-readings-rule.md) no longer waits for the model, and attributes the fall to the probe that has no effect. Its train fails.

**Tried.** Letting the rule wait while the sender has a suspect changed nothing, because the model has none by then. The rule should probably search for responses only
once it has had the wide pulses that it requests.

**Test.** `test_release_within_a_short_cap_is_not_cleared` in `tests/detection/test_washout_lengths.py`.
