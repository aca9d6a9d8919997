# A new harm on the other side left the limit current

- **Found by:** an independent test of verdicts and limits on a real cluster.
- **Symptom:** A sender that harmed on its high side began to harm as much on its low side. The range [-1, 0.06] stayed current,
  and `/v1/changes` was empty. A reversed sign went unnoticed too.
- **Cause:** Verdicts were compared by their largest effect per channel and direction, under any probe.
- **Fix:** `list_harm_changes` compares the possible harms under each probe. It outdates a diagnosis, ends a removed harm, and
  lists the pair as `changed` unless the sender's probes have changed.
- **Cost:** More comparisons, so an unchanged sender is slightly more often diagnosed again.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_harm_that_changes_on_one_side_outdates_the_limit`.
