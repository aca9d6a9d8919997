# A helped receiver that was offline lost its protection

**Found by** an independent test of [an earlier fix](rediagnosis_drops_helped_receiver.md). Its harmful band had not set the limit, because another receiver's was tighter.

**Cause.** An unmeasured receiver kept the earlier limits only if it had set one, or its verdict was harmful. The next diagnosis then omitted it.

**Fix.** Both steps use one list: the receivers that set a limit, exceed their tolerance on a curve, or are incomplete.

**Test.** `test_helped_receiver_that_is_offline_keeps_its_protection` in `tests/fleet/test_understated_curves.py`.
