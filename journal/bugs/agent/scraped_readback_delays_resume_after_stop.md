# With a scraped read-back, trials resumed late after a stop

**Found by** an independent test of the agent: with a sample every four trials, the tuner resumed after 4.4 and 4.9 trials instead of two.

Status: open for a tuner that records no parameters.

**Cause.** The hold blocked trials until a sample confirmed the aborted fall. Once trials ran, each new value of the tuner made the last sample too old, so the proof could not come.

**Fix.** After a stop or cancellation, a hold whose tuner records its parameters ends once neutral and the restore are written. A later sample of any of the tuner's values, other than the push's own, proves that the push has ended. Trials until then are disturbed.

**Tried.** The same early resume without records, with a sample every four trials, at six phases. The agent cannot tell the tuner's values from a stuck ramp, so it repeated its restore. That overwrote all 32 trials before the proof, which took up to 12 trials instead of five.

**Tried again,** with no repetition until a sample arrives, and with proof from any sample that matches, moves away from the target or lies outside the experiment's levels.
Trials after a stop, as the median and maximum of 100 runs with two-sided pulses, half of them with ramps:

| design | the tuner resumes | the stop is confirmed | first undisturbed trial |
| --- | --- | --- | --- |
| wait for the sample | 3.9, 8.7 | 3.9, 8.7 | 3.9, 8.7 |
| resume at once | 0.0, 4.6 | 9.9, 62.7 | 12.0, 64.4 |

It was not kept. No design can do better than waiting on the last two columns: the first sample after the write is the earliest proof, and every trial before the proof is disturbed.
Once a trial has run, a sample between neutral and a push is either the tuner's value or an actuator that has stuck on its way back, and nothing tells which.

**Rejected.** Counting the aborted fall when `apply` returns: an actuator that ignores writes would confirm an emergency stop.

**Test.** `test_tuner_resumes_after_a_stop_and_a_later_sample_confirms_it`, and the expected failure `test_tuner_without_records_resumes_within_two_trials_of_a_stop`, in `tests/agent/test_scraped_readback.py`.
