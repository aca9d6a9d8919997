# Loops under a confirmed stop were listed as held

**Found by** an independent test of the web map in Chromium.

**Cause.** The status and `/v1/holds` came from the rounds' plans alone. A stop of one resource does not cancel a round that has
other work.

**Fix.** Both leave out the loops of stopped resources. After a release they follow the plan again until that round ends.

**Test.** `tests/coordinator/test_held_loops.py`.
