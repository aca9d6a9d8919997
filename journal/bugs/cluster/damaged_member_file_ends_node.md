# A flipped bit in the `member` file ended the node at every start

**Found by** an independent test of damaged files on real processes.

**Cause.** The file was decoded as UTF-8 and used as a path unchecked. An empty one named the data directory itself.

**Fix.** Without a valid name, the oldest copy is the current one, which is at worst an old disk. A review of the other small files found
the same in `staged.retired-keys` and the metrics' snapshots, and read errors that ended a start (`certificate-digest`) or the saving of
revocations. A `signing.key` that is not text gives an error that names it.

**Tests.** `tests/cluster/test_unreadable_files.py`.
