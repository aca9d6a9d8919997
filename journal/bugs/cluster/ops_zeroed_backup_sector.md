# `vantra restore` accepted a damaged backup and restored a prefix of it

**Found** by an independent test of backup, restore and recovery on real processes. One zeroed sector gave exit status
0, and once 0 of 30 verdicts.

**Cause.** A frame length of 0 ended the loop, so gzip's checksum was never read.

**Fix.** Only the end of the file ends the loop.

**Test.** `test_backup_with_damage_at_any_offset_is_whole_or_refused`: every cut, zeroed sector and flipped bit.
