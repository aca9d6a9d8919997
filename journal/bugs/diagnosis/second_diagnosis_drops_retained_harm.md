# The second diagnosis after a channel's removal dropped the limit of that channel

- **Found by:** an independent test of the fixes for fleet changes, on a real cluster.
- **Symptom:** A sender harmed two channels of one receiver, and one left the fleet. The next diagnosis kept its high limit of 0.37.
  The one after it gave 1.0, where the harm is 7 tolerances, as current and complete.
- **Cause:** Every channel that a verdict did not mention counted as a possible new name of a removed one. A retained verdict has only
  the harms that cannot be measured, so it did not mention the remaining channel.
- **Fix and cost:** Those of [removed_channel_resolved_by_unrelated](../map/removed_channel_resolved_by_unrelated.md).
- **Test:** `test_other_harmed_channel_is_no_successor_of_a_removed_one` in `tests/fleet/test_unmeasurable_harms.py`.
