# A harm of 1.35 times `min_effect` that appeared after the first sweep often did not alert

**Found by** an independent test of alerts: 5 of 8 such pairs had none after two sweeps had confirmed the harm (G9).

**Cause.** Once a channel is measured, an alert starts 3 standard errors above `min_effect`, and each sweep's estimate was
judged alone.

**Fix.** It also starts when two consecutive sweeps each measure at least `min_effect`. That is stricter than the rule of a
first sweep, and the margin for ending an alert is unchanged, so a harm near `min_effect` starts one alert and keeps it.
`Alert` gains `harmful_sweep_id`, with a default.

**Test.** `tests/coordinator/test_alert_repeated_harm.py`.
