# `--assume-lost` recovered no quorum if another node was a learner

**Found** by an independent test of backup, restore and recovery on real processes. One node was destroyed while another
copied the data. The two remaining nodes waited forever.

**Cause.** The voters were the intact node and the lost one, and a membership change needs both.

**Fix.** The newest log makes the absent node a voter through the repair of [the promoted
member](promoted_member_loses_write.md), and gives the lost nodes new member ids, because their logs may differ at
those indexes. Waiting nodes publish `--assume-lost`, so the running one needs no restart.

**Test.** `test_operator_can_recover_without_lost_nodes_during_rejoin`, on 3 and 5 nodes.
