# The recovery of a corrupt receiver could lower a pair's version

**Found by** a reading of the recovery, and reproduced on a store in memory. A record of format 1 is the only copy of its uncoupled
verdicts. If it was corrupt on every member, the state restarted at its couplings' highest version, which broke P4.

**Fix.** Without a readable record, the version continues from the record's store revision. That is a bound unless a restore has
restarted the revisions; in format 2 the verdict parts give the bound as well.

**Test.** `test_recovered_state_has_at_least_the_version_of_its_lost_verdicts` in `tests/store/test_receivers.py`.
