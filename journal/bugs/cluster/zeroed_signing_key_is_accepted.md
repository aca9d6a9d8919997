# A damaged signing key counted as a replacement

**Found by** an independent test of damaged files. With zeros in `signing.key`, a node became ready, accepted credentials of that key, and answered the real ones with 401.

**Cause.** Any unknown key of 32 characters on a node with current data was taken for an operator's new one.

**Fix.** A key with a zero byte is refused everywhere. A node also refuses to start if its key differs in one bit from the last that it ran with, which it finds by the saved digest. Clients then use the other nodes.

**Limit.** Other damage that leaves valid text cannot be told from a new key.

**Test.** `test_damaged_key_is_no_replacement` in `tests/cluster/test_signing_key.py`.
