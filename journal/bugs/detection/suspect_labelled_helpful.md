# A suspect was labelled helpful although its other push harmed

**Found by** an independent test of verdicts on a real cluster. `vantra suspects` listed only -59.6, for a pair whose other probe
showed +20.

**Cause.** A pair's estimate was that of its test with the highest score.

**Fix.** A visible harm ranks first, by the rule that selects the test to confirm. That rule also counts a spread as a harm on a
channel to maximize. It costs nothing.

**Test.** `test_estimate_of_a_suspect_is_its_harm` in `tests/detection/test_irregular_responses.py`.

The test of the web map found it too, as U2.
