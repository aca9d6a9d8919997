# A hold of the codes -1 and 0 can shrink the quantum of a coarse sensor

Status: open

**Found by** a test whose random stream changed. With a quantum of 2, it fails for 6 of 10 noise seeds without the rule on raw readings, and for 8 with it. Pairs end
undecided as `coarse_sensor`. None was cleared wrongly.

**Cause.** `frequent_values._list_exact_values` does not recognize the two codes, probably because their alternation passes for a noisy hold. The quantum becomes
their difference, 1, and the noise unit falls to 0.29.

**Test.** `test_hold_of_error_codes_changes_neither_the_noise_unit_nor_the_map` in `tests/detection/test_frequent_codes.py`.
