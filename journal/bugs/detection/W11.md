# A cleared pair that reopened read as uncoupled until its sweep gave up

**Found by** a review of [the map's effects](../../map-effects.md).

**Cause.** Only `abandon_pair` withdrew a clearance.

**Fix.** It is withdrawn as soon as one of the reopened pair's tests is a suspect or exceeds 6 standard errors. The pair then
reads as open. One that reopens without a response keeps its verdict, whose bound still holds. `convert_verdicts` is unchanged,
because a withdrawn clearance is no verdict for a reader either. It costs one more version of the verdict.

**Test.** `test_reopened_pair_with_a_certain_response_does_not_read_as_uncoupled` in `tests/detection/test_reopened_pairs.py`.
