# A harm that is less than a quarter weaker during the diagnosis gives a complete limit

Status: open

**Found** as the remainder of [a fix](bug-weaker_harm_gives_complete_limit.md). If the plant has a dead zone of 0.2 only while the diagnosis runs, the range includes it.

**Cause.** A diagnosis sees the plant at one time. Its curves may miss a quarter of the verdict's harm, the margin from which two verdicts count as changed.

**Not tried.** A margin of the errors alone. Sizes with a slow part [exceed their errors](bug-W4.md), so it would mark right limits, and how often was not measured.

**Test.** The last test of `tests/fleet/test_understated_curves.py` is expected to fail.
