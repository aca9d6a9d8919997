# A harm stayed removed after its sender had stopped reporting its parameters

- **Found by:** an independent test of the fixes for fleet changes, on a real cluster.
- **Symptom:** A tuner that followed its limit was replaced by one that ignored it and reported no parameters. After 600 trials with a harm
  of 5 to 7 tolerances, no alert fired, and `vantra harms` showed 0% as current.
- **Cause:** A report without known parameters was ignored, and nothing else reassessed the removal.
- **Fix:** Once such reports span 100 trials, which is the memory of the shares, the shares and the removed harms are deleted.
  The alert fires again, and the pair is listed as `no_trials`. An agent with `reports_trials=False` has that effect when it connects.
- **Rejected:** An expiry by age alone, which would restart the alerts of a sender that is held or stopped, and so runs no trials.
- **Cost:** The count is in the memory of the agent's node, so a move to another node delays the expiry by up to 100 trials and one report.
  A sender without a connected agent keeps its last state.
- **Test:** `test_removal_of_a_harm_expires_without_known_trials` and the next one in `tests/fleet/test_changed_limits.py`.
