# After a narrower push, a tripled harm fired no growth alert

- **Found by:** an independent test of the fixes for fleet changes, on a real cluster.
- **Symptom:** `high` was lowered, and the harm went from 60 to 14. It then grew to 45 without `VantraHarmfulCouplingGrew`.
- **Cause:** A regression from the fix of [removed_probe_resolves_harm](removed_probe_resolves_harm.md). One reference had both the push
  that can end the alert and the size from which growth counts, so keeping the first froze the second. Conversely, a growth under the narrower
  push replaced both, and that push could then end the alert.
- **Fix:** Verdicts that do not cover the reference's push are compared with a second one, `partial_reference`. A verdict at a larger
  amplitude also becomes the reference, because no growth counts from one at a smaller amplitude.
- **Cost:** One optional field in a stored alert.
- **Tests:** The last two of `tests/fleet/test_unmeasurable_harms.py`, and
  `test_growth_counts_from_the_last_verdict_of_the_same_amplitude`.
