# A sample of a settling actuator was taken for its rounding

**Found by** an independent test of the agent: with a read-back that settles in 0.3 trials, a hold ended with "returned {'setpoint': 1.0} instead of {'setpoint': 1.0}".

**Cause.** `SampleChecker` learned the rounding from a sample of any time after the write, and the next, exact one contradicted it.

**Fix.** A sample from the first half trial after a write teaches no rounding, and replaces no confirming reading.

**Cost.** An actuator that rounds needs a later sample to confirm its push.

**Test.** `test_sample_of_a_settling_actuator_is_not_its_rounding` in `tests/agent/test_scraped_readback.py`.
