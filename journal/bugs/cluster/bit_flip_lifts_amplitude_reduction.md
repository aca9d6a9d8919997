# A flipped bit lifted an amplitude reduction

**Found** by an independent test of the operator's tools on real processes. A bit of a push value had flipped in the
`amplitude/` record. The record still decoded, counted as outdated, and the sender pushed the value that had violated a guardrail.

**Cause.** Only compressed values had a checksum.

**Fix.** `Codec` appends a CRC-32 to every struct, as one more map entry or array element. A new version byte or a
trailer after the MessagePack would have been refused by 7e6012e during a rolling upgrade; an extra element is ignored.
A flip in the checksum's marker makes the record look like an old one, whose fields are then intact. The revocation's own
checksum, which no release wrote, gave way to this one.

**Cost.** 10 or 11 bytes a record, and one copy at each decoding. The format version is unchanged.

**Not covered.** Keys; records that an earlier release wrote last; and uncompressed values that are not structs (alerts, drifted and
removed harms, presence, hold intervals, name lists and the round counter), which have no place that 7e6012e ignores. [Later checks](bit_flip_in_unchecked_value.md) cover them.

**Test.** `tests/store/test_codec.py` flips every bit.
