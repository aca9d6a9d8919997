# A provisional verdict gave a complete range

- **Found by:** an independent test of verdicts and limits on a real cluster.
- **Symptom:** A sweep was cancelled while a verdict listed one of two harmed channels. The range was complete, and allowed 4
  tolerances on the other.
- **Cause:** A diagnosis measures only the listed channels, and nothing read `is_provisional`.
- **Fix:** The listed channels still get their limits, and the receiver is `undecided`, because no evidence covers the others.
  This is also derived for saved results and for a provisional verdict with only helpful effects. `--incremental` repeats the
  sender.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_limit_from_a_provisional_verdict_is_incomplete`.
