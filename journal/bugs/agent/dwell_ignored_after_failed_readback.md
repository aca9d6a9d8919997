# One failed read-back reversed a push at once

**Found by** an independent test of the agent on real processes. The push lasted 10 ms with a dwell time of 8 s.

**Cause.** Every unconfirmed move was taken for the middle of a ramp. A cancellation during a write did the same.

**Fix.** The dwell time is waived only if the last write that may have taken effect was short of its target.

**Cost.** Such a void push stays for its dwell time.

**Tests.** `tests/agent/test_ramps.py::test_unconfirmed_push_stays_for_its_dwell_time`.
