# Frequent fleet changes keep a large sweep from finishing its cancellation

Status: open

**Found by** [a sweep of 40,000 loops](../../full-size-40000.md) with 1.3 fleet changes a real second. It stayed `cancelling` for 5 minutes, and ended within 15 s once the changes were paused. No loop held meanwhile, and the live map was readable.

**Cause.** Profiles of the leader showed that it began to archive the map, and then started its step again. The control record did not change.
By the code, the interruption is `LoopAbsences.wait_for_return`, which ends the step whenever an agent reports an unseen span. That is an inference. It also runs beside retests and diagnoses, but not beside a running full sweep.
Archiving takes about 10 s at this size, so it needs a gap of that length.

**Fix.** None yet. Finishing a sweep should not be interrupted for a returned loop, as it is not for a running full sweep.

**Test.** None. It needs an archive that takes longer than the interval between new agents.
