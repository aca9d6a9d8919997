# A revoked operator completed a request whose body was delayed

**Found** by an independent test of backup, restore and recovery on real processes. The body came 30 s after the
revocation, and issued a new operator credential.

**Cause.** The revocation was checked before the body was read.

**Fix.** `read_body` authorizes the request when it is complete. An issue checks again after signing, so that a
concurrent revocation of the name cannot yield a credential of the next generation.

**Test.** `test_request_whose_body_follows_the_revocation_is_refused`.
