# A flipped bit lifted a revocation

**Found** by an independent test of the operator's tools on real processes. A field name had changed in one member's
database, and that node accepted the revoked operator.

**Cause.** Unknown fields were ignored, and the defaults revoke nothing.

**Fix.** The record refuses unknown fields and has a checksum, so damage refuses the name. A record of an earlier
release has no checksum until its next revocation, and damage to the record's key is not detected.

The checksum has since moved to [every record](../cluster/bit_flip_lifts_amplitude_reduction.md).

**Test.** `test_no_flipped_bit_of_its_record_lifts_a_revocation`.
