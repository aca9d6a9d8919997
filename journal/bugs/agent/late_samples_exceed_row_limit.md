# Observations of several delayed channels had more rows than a node accepts

**Found by** an independent test on real processes. Six channels at different phases arrived six trials late, and a coupling of 20 noise units had no verdict after 12 rounds.

**Cause.** The limit of three rows a trial also counted the reads after the hold.

**Fix.** It counts those within the hold.

**Test.** `test_reads_after_a_hold_do_not_raise_its_number_of_rows` in `tests/agent/test_staggered_scrapes.py`.
