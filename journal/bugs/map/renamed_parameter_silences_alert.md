# A renamed parameter left its harm removed for good

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** The tuner had no range for the new name and harmed again, but no alert fired.
- **Cause:** Only a trial report with the diagnosed names could end a removal, and the alert's own check ignored the sender.
- **Fix:** The alert tracker applies `is_harm_bounded` to the diagnosis's summary, which requires the same parameters and neutral
  values. A new diagnosis keeps only the removals that were still valid.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_renamed_parameter_restores_the_alert`.
