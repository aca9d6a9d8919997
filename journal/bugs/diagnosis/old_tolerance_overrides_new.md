# An earlier tolerance for one receiver overrode a stricter new one for all

**Found by** an independent test of limits, with `--tolerance b:load=20` and then `--incremental --tolerance load=4`.

**Cause.** A new tolerance replaced only the entry with the same receiver.

**Fix.** One for all receivers replaces their larger earlier ones. Smaller ones stay, since dropping them would widen a limit unasked.

**Test.** `test_stricter_tolerance_for_all_receivers_replaces_an_earlier_one_for_one` in `tests/fleet/test_understated_curves.py`.
