# A diagnosis fitted error codes as readings

- **Found by:** an independent test of verdicts and limits on a real cluster.
- **Symptom:** With 5% of the readings at -9999, the range was [0, 0] and complete, or inconclusive. The sweep had handled them.
- **Cause:** A diagnosis dropped only readings above 1e18, and its fit is least squares.
- **Fix:** `diagnosis/error_codes.py` applies the sweep's rules to the recordings, so it also finds a code that appeared after the
  sweep. An exact value that only pushes cause still counts as a response, and so does one that the sweep
  attributes to a push.
- **Test:** `tests/diagnosis/test_limits.py`, `test_error_codes_are_no_readings` and
  `test_exact_value_that_a_push_causes_is_a_harm`.
