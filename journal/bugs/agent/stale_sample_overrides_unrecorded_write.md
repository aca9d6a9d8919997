# A ramp back from a scraped sample can move a loop toward the push, over a write that nobody recorded

Status: open for a write that no available sample shows yet.

**Found** as the remainder of [a fix](stale_sample_returns_tuner_to_extreme.md). It needs a slew limit and a scraped read-back.

**Cause.** A ramp took its position from the last sample, although the tuner, a controller or an operator may have written since.

**Fix.** `StepGate` applies once a tuner or controller has resumed. A failed step is repeated only when a new sample arrives. After a step that succeeds, the ramp waits for a sample from two trials later,
which shows either the tuner's value or that the tuner does not write. The agent extends its marker's deadline meanwhile, so that the watchdog does not ramp instead.

Runs with a move back toward the push, of 200 in virtual time, with scrapes every 10 to 120 s that arrive up to 5 s late:

| writer | outage, before | after | restart, before | after |
| --- | --- | --- | --- | --- |
| tuner without records | 183 | 22 | 12 | 0 |
| controller | 178 | 18 | 14 | 0 |
| tuner with records | 16 | 1 | 1 | 0 |

**Also fixed.** Some of those runs never proved neutral, since each new sample restarted the ramp and was never compared with its target.

**Cost.** If the tuner writes nothing, the push ends 141 s after the outage in the median and 309 s at most, instead of 80 and 93 s. So the gate is off behind a fence, and when an adopted hold could miss its cap.

**Regression.** At first each failed step closed the gate again, so an actuator that rejects every third write stalled the ramp (rejected_steps_stall_gated_ramp). The gate stays open for the rest of the move.
And with a new sample in each trial, each comparison delayed the repetition of a contradicted return, without end (frequent_samples_stop_repetition). The write follows the comparison at once; `tests/agent/test_resumed_writers.py` shows it.

**Still open.** A write between a sample and the step that follows it: the first after an outage, or a manual one during a push. The agent has the same inputs with and without that write. Without it, the slew limit
permits only a value within one step of the push. With it, that value repeats the push. No value satisfies both, and waiting for another sample only moves the interval.

**Tests.** `tests/agent/test_unrecorded_writes.py`, in which both open cases are expected to fail, and `test_ramp_does_not_continue_from_a_position_that_the_tuner_has_replaced`.
