# A corrupt alert record stopped all alerts, or stayed for good

**Found by** a review of corrupt records, and reproduced by a test. An empty list failed every update of the alerts. A record under another pair's key
returned with each new leader, and an unreadable one was never deleted.

**Cause.** The pair was taken from the value, and only decoding errors were handled.

**Fix.** The leader deletes a record that is unreadable, empty or not that of its key. The pair's alerts follow from the map again. The value also has
[a checksum](bit_flip_in_unchecked_value.md). The cost is that such a pair's alert can start anew.

**Test.** `test_corrupt_or_misplaced_alert_record_is_deleted` in `tests/store/test_codec.py`.
