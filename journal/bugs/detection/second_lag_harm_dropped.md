# A sender's slow harm was dropped if it also had a fast effect

**Found by** an independent test of verdicts on a real cluster. A harm of 40 with a time constant of 20 trials was missing in 6 of
6 verdicts, and a complete range allowed it in 5.

**Cause.** A sender had one lag per channel. Once one probe showed a response, the others were measured only at that lag, because
the response leaked into them at any other.

**Fix.** `isolate_probes` makes the visible response a nuisance term, and screens the other probes under every lag, for up to 12
looks. A probe with another lag gets [its own shape](../../irregular-responses.md). The other probes of a coupled pair now cost as much
as those of an uncoupled one.

**Test.** `test_fast_effect_does_not_hide_a_harm_with_another_lag` in `tests/detection/test_irregular_responses.py`.
