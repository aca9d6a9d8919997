# A numpy timestamp in a `DatedReading` disconnected the agent for good

**Found by** an independent test of the agent on real processes. The loop went offline at the end of its first hold.

**Cause.** The timestamps kept their type into `Observation.times`, and the encoder's exception ended the session task.

**Fix.** `DatedReading` converts them to `float`. A reading without finite dates is missing. Sessions [survive any exception](dated_reading_stalls_async_ramp.md).

**Cost.** None.

**Tests.** `tests/agent/test_callback_errors.py::test_numpy_timestamps_are_observed`.
