# Adjacent error codes, or a code in most readings, are not recognized

Status: open

**Found by** a review of [the error codes](error-codes.md), and then shown in simulation.

**Cause.** A code must have no other value near it, and the value of most readings is taken for the idle value.

**Tried.** The bound from [the calmest readings](irregular-responses.md) is not enough. With 65534 and 65535 in a fifth of the
readings, an effect of 8 was confirmed, but sized at 10,800. With one code in 60% of them, it was cleared. The recognition itself
is unchanged.

**Test.** `test_adjacent_or_dominant_error_codes_hide_no_coupling` in `tests/detection/test_open_bugs.py`.
