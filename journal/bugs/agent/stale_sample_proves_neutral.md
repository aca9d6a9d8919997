# A sample from before a push proved that it had ended

**Found by** a review of the sidecar.

**Cause.** Only the sidecar discarded samples from before a write, and only if that write differed from the previous one of its process. A watchdog whose last write had also been neutral,
and any embedded agent with a `DatedReading`, accepted a sample from before the push.

**Fix.** The agent compares each sample's date with the write that it is to confirm. The monitor of late writes and the trial log do the same.

**Cost.** None.

**Test.** `test_sample_from_before_the_push_is_no_proof_of_neutral` in `tests/agent/test_scraped_readback.py`.
