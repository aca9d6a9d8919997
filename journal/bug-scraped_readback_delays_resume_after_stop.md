# With a scraped read-back, trials resumed late after a stop

**Found by** an independent test of the agent: with a sample every four trials, the tuner resumed after 4.4 and 4.9 trials instead of two.

Status: open for a tuner that records no parameters.

**Cause.** The hold blocked trials until a sample confirmed the aborted fall. Once trials ran, each new value of the tuner made the last sample too old, so the proof could not come.

**Fix.** After a stop or cancellation, a hold whose tuner records its parameters ends once neutral and the restore are written. A later sample of any of the tuner's values, other than the push's own, proves that the push has ended. Trials until then are disturbed.

**Tried.** The same early resume without records, with a sample every four trials, at six phases. The agent cannot tell the tuner's values from a stuck ramp, so it repeated its restore. That overwrote all 32 trials before the proof, which took up to 12 trials instead of five.

**Rejected.** Counting the aborted fall when `apply` returns: an actuator that ignores writes would confirm an emergency stop.

**Test.** `test_tuner_resumes_after_a_stop_and_a_later_sample_confirms_it`, and the expected failure `test_tuner_without_records_resumes_within_two_trials_of_a_stop`, in `tests/agent/test_scraped_readback.py`.
