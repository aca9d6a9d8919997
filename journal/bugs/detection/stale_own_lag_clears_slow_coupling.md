# An own lag from an earlier sweep was never dropped

**Found by** an independent test of verdicts on a real cluster. After the loop had stopped moving its channel, a coupling with a
time constant of 180 s was cleared in 4 of 4 pairs, with a lag of 0 s.

**Cause.** `learn_own_lag` kept a verified lag when own pulses showed nothing, and an outdated lag counted as known.

**Fix.** Own pulses without a response make an outdated lag or shape unverified, and clearances wait for this sweep's own pulses,
as in a first sweep. A sweep in which the loop does not push, such as a retest, assumes the earlier lag, for up to 20 days. Giving
each retest the default bound instead would leave drifting channels undecided. Later sweeps save their clearances somewhat later.

**Test.** `test_own_lag_of_an_earlier_sweep_is_measured_again` in `tests/detection/test_plant_changes.py`.
