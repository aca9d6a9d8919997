# A range that two channels of one receiver set named only one

**Found by** an independent test of the web map in Chromium.

**Cause.** The table removed duplicates by receiver.

**Fix.** The table and the sentence share `listLimitCauses`, which compares receiver and channel.

**Test.** `test_both_channels_of_one_receiver_set_a_limit` in `tests/diagnosis/test_web_statements.py`.
