# A deposed leader fired a resolved alert again, for 24 hours

**Found by** an independent test with a real Alertmanager. The leader's node was paused, its successor resolved an alert,
and the node resumed and posted the alert from its memory (G9, G10).

**Cause.** A post had no fence, and a node learns that it no longer leads only from a watch.

**Fix.** Each post follows a linearizable read of the leader's key. A pause between that read and the post is repaired by
[the comparison of states](stalled_alertmanager_keeps_resolved_alert.md). It costs one read for 200 alerts, and a node
without a quorum repeats no alert; they last 24 hours in Alertmanager.

**Test.** `test_leader_that_has_not_noticed_its_successor_posts_nothing` in `tests/api/test_alertmanager.py`.
