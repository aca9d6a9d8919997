# Six loosening fleet changes needed no confirmation

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A removed resource, `neutral` at an extreme, `fenced_actuator`, a first `max_apply_seconds`, and longer leases or
  trials were applied without `--yes`.
- **Cause:** `fleet/risks.py` listed the risky fields, and took an unbounded `max_apply_seconds` for 0.
- **Fix:** It lists the harmless fields and directions, and reports any other change, also of a field that is added later.
- **Cost:** Scripts that make such changes need `--yes`.
- **Test:** `tests/fleet/test_risks.py`, `test_change_that_is_not_known_to_be_harmless_is_risky` and
  `test_first_bound_on_the_time_of_a_write_is_risky`.
