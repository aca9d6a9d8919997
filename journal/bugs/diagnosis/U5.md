# A limit claimed a sustained push that was made only at its other end

**Found by** an independent test of the web map.

**Cause.** "A push at the limits was sustained" came from the diagnosis's shortest check, whichever parameter and side that had.

**Fix.** The sentence names the values of the last sustained push on each side, or says that there was none. Limits loads the
diagnosis of each displayed sender for that, so stored results of earlier releases read correctly too.

**Test.** `tests/diagnosis/test_sustained_sentence.py`.
