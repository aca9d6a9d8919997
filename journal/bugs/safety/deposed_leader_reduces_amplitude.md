# A deposed leader could undo the reset of an amplitude

**Found by** a review of the leader's writes, and reproduced in virtual time. A leader that resumed in the middle of finishing a round halved
a sender's amplitude, also if an operator had reset it meanwhile.

**Cause.** That write, unlike the round's others, did not compare the leadership.

**Fix.** It does, and fails like the others. There is no cost.

**Test.** `test_deposed_leader_does_not_undo_a_reset` in `tests/coordinator/test_amplitudes.py`.
