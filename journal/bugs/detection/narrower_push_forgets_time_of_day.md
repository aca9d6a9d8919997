# A clearance of a shorter push erased the time of day of a daily harm

**Found by** an independent test of fleet changes on a real cluster. A harm acts above 0.5 for 8 hours a day. A sweep ran with `high` at 0.4. The range was restored, and a retest at other hours resolved the harm.

**Cause.** Only the coupled verdict had the times. The clearance of the shorter push, or of a reduced amplitude, replaced it.

**Fix.** `former_responses.py` keeps the times of each certain effect whose push the replacing verdict does not repeat. They apply to the probes that repeat it, until a final verdict has tested them. Sweeps with the shorter push do not wait for them.

**Cost.** The first sweep with the full push can take a day longer. A pair's evidence has a trailing field, which an earlier node drops.

**Test.** `tests/detection/test_former_responses.py`.
