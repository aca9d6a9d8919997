# An old node turned a provisional verdict into a final one with the same version

**Found** by an independent test of the cluster on real processes. During an upgrade from e847266, the old node saved
the receiver's next hold.

**Cause.** In format 1 the verdicts are in the receiver's record. The old node decodes them without the later fields,
and encodes them again.

**Fix.** In format 1 an upgraded node also writes the verdict parts and a copy of the receiver's couplings, which old
nodes never touch. A reader replaces each verdict with its copy of the same version.

**Cost.** Until the format changes, a save writes its verdicts twice. The copies of the couplings stay afterwards. The
old node's own answers and archives lack the fields, as do receivers whose verdicts exceed the parts' 128 KiB.

**Rejected.** A record that old nodes refuse would end their reads and the rollback. Saving only the old fields would
hide a withdrawn clearance.

**Test.** `test_version_keeps_its_fields_when_an_earlier_node_saves_the_receiver`.
