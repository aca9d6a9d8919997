# A guardrail violation in a `DatedReading` never reached the service

**Found by** an independent test of the agent on real processes. The sender repeated the violating push at full amplitude, and the agent logged a `TypeError` from the encoder.

**Cause.** `GuardrailViolation.value` kept the subclass of `float`, which msgspec refuses. The tests' scripted service encoded nothing.

**Fix.** The value is converted, and the scripted service passes every message through the real encoder.

**Cost.** None.

**Tests.** `tests/agent/test_callback_errors.py::test_violation_in_a_dated_reading_is_reported`.
