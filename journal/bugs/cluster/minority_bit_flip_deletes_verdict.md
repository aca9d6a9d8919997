# A bit that flipped on one disk of three deleted a verdict from all

**Found by** an independent test of damaged records on real processes. It broke P3, and came with the recovery of corrupt receivers.

**Cause.** A receiver whose values were corrupt on the member that the leader reads was rebuilt from what remained, and its next save
replaced the intact copies.

**Fix.** Before that recovery, each member is asked for the same save. An intact copy is used, and the next save writes all its values,
which also repairs the member.

**Cost.** Three connections for each load of a corrupt receiver, and 4 s if a member is down.

**Test.** `tests/store/test_corrupt_member.py`.
