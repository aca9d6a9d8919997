# The Python client sent NaN as null, which removed a limit

**Found** by an independent test of the clients and connectors. A guardrail's `max` was NaN, and the fleet was accepted
without it.

**Cause.** msgspec encodes numbers that are not finite as null.

**Fix.** The client encodes with `json`, which keeps them, so the node refuses the request.

**Test.** `test_number_that_is_not_finite_removes_no_limit`.
