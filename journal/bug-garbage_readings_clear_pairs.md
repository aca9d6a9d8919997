# Holds that consist of garbage values can clear a coupling

Status: open

**Found by** the test with corrupt readings, on one of its ten seeds, after washouts had changed its sequence of holds. It passed at 6c6cb23.

**Cause.** If up to all readings of a hold are replaced by two values such as -1, 65535 or 9e17, and the two differ between holds, they are not
recognized as codes for some rounds. The noise unit then has their size, and pairs are cleared with such a bound. Clean readings withdraw the clearance.

**Tried.** [The least scale](bug-huge_code_inflates_min_scale.md) was one cause, and is fixed. The others are not traced.

**Test.** Seed 5 of `test_corrupt_readings_cause_no_error_and_no_invalid_number` in `tests/detection/test_error_rates.py`, expected to fail.
