# Fixed bugs: detection

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [calm_interval_collapses_min_effect](calm_interval_collapses_min_effect.md) | An interval of low noise collapsed `min_effect`, and uncoupled pairs stayed open |
| [calm_interval_lists_false_spread](calm_interval_lists_false_spread.md) | After an interval of low noise, a verdict listed a spread that no push causes |
| [codes_on_coarse_sensor](codes_on_coarse_sensor.md) | Frequent error codes on a coarse sensor raised its noise unit |
| [confirmed_probe_hides_late_release](confirmed_probe_hides_late_release.md) | An immediate effect hid a late-released harm of the same sender |
| [delayed_source_voids_most_experiments](delayed_source_voids_most_experiments.md) | Most experiments were void on a channel whose samples arrive several trials late |
| [delayed_timeouts_misreported](delayed_timeouts_misreported.md) | Timeouts that became frequent after a delay were cleared or sized at the timeout value |
| [eight_parameters_cancel](eight_parameters_cancel.md) | With 8 or more parameters, four effects cancelled under every default probe |
| [ending_coupling_cleared](ending_coupling_cleared.md) | A coupling whose active hours ended soon after its first look was cleared |
| [finer_quantum_keeps_noise_unit](finer_quantum_keeps_noise_unit.md) | A quantum that proves finer leaves the noise unit at the coarser one |
| [frequent_timeouts_cleared](frequent_timeouts_cleared.md) | A push that made timeouts 100 times as frequent was cleared |
| [frozen_sensor_clears_coupling](frozen_sensor_clears_coupling.md) | A sensor that froze in one sweep cleared a coupling in the next |
| [gain_change_clears_coupling](gain_change_clears_coupling.md) | Couplings were cleared after a sensor's gain fell 1,000 times in mid-sweep |
| [garbage_readings_clear_pairs](garbage_readings_clear_pairs.md) | Holds that consist of garbage values cleared couplings |
| [huge_code_inflates_min_scale](huge_code_inflates_min_scale.md) | One hold of a huge error code cleared real couplings |
| [imprecise_own_shape_missizes](imprecise_own_shape_missizes.md) | Effects on a channel with a rejected or inverse step could be 30% too large |
| [lasting_spread_cleared](lasting_spread_cleared.md) | A spread that follows the sender's largest recent setpoint was cleared |
| [lasting_timeouts_cleared_beside_usual_ones](lasting_timeouts_cleared_beside_usual_ones.md) | Timeouts that outlasted their cause were cleared on a channel that has some at neutral |
| [lasting_timeouts_misreported](lasting_timeouts_misreported.md) | Timeouts that outlasted their cause were sized too low |
| [late_release_cleared_by_chance](late_release_cleared_by_chance.md) | A washout that no trial preceded cleared a step that is released late |
| [late_release_lists_false_probe](late_release_lists_false_probe.md) | A response that was released late could be listed for the other probe too |
| [late_spread_cleared](late_spread_cleared.md) | A spread that is released late, and that the tuner's own trials keep on, was cleared |
| [mean_harm_hidden_by_variance](mean_harm_hidden_by_variance.md) | A harm of the mean was dropped beside a larger spread, and the limit allowed it |
| [narrower_push_forgets_time_of_day](narrower_push_forgets_time_of_day.md) | A clearance of a shorter push erased the time of day of a daily harm |
| [neighbor_trips_stall_clearance](neighbor_trips_stall_clearance.md) | A coupled neighbour's trips passed for a delayed response of an uncoupled sender |
| [refuted_shape_loses_own_lag](refuted_shape_loses_own_lag.md) | A refuted step response took the measured own lag with it |
| [retest_takes_neighbor_for_noise](retest_takes_neighbor_for_noise.md) | A retest took a neighbour's new coupling for noise, and cleared a harm |
| [second_lag_harm_dropped](second_lag_harm_dropped.md) | A sender's slow harm was dropped if it also had a fast effect |
| [short_washout_clears_late_release](short_washout_clears_late_release.md) | A late release was cleared if the loops' limits shortened its washout |
| [slew_limit_washouts_exhaust_budget](slew_limit_washouts_exhaust_budget.md) | A dwell time or a ramp wasted a loop's hold budget on washouts |
| [slow_decay_cleared](slow_decay_cleared.md) | A coupling of 30 noise units with a slow decay was cleared |
| [slow_neighbor_inflates_noise_unit](slow_neighbor_inflates_noise_unit.md) | A neighbour with a slow and a fast response raised `min_effect` 12 to 36 times |
| [slow_release_below_trials_cleared](slow_release_below_trials_cleared.md) | A response that is released late, and that the tuner's own trials keep on, was cleared |
| [slow_release_cleared](slow_release_cleared.md) | A coupling of 50 noise units that released two minutes late was cleared |
| [stale_own_lag_clears_slow_coupling](stale_own_lag_clears_slow_coupling.md) | An own lag from an earlier sweep was never dropped |
| [stale_quantum_after_sensor_change](stale_quantum_after_sensor_change.md) | A quantum from an earlier sweep was never unlearned |
| [strong_neighbor_inflates_noise_unit](strong_neighbor_inflates_noise_unit.md) | A very strong neighbour raised `min_effect` |
| [suspect_labelled_helpful](suspect_labelled_helpful.md) | A suspect was labelled helpful although its other push harmed |
| [T1](T1.md) | Several checks had been weakened to fit the code |
| [train_passes_for_gain_change](train_passes_for_gain_change.md) | A train on a channel around 0 passed for a change of the sensor's gain |
| [upgrade_claims_untested_probes](upgrade_claims_untested_probes.md) | After an upgrade during a sweep, a verdict claimed probes that were never pushed |
| [variance_coupling_cleared_in_small_fleet](variance_coupling_cleared_in_small_fleet.md) | A rise of the variance between two loops was mostly cleared |
| [variance_harm_hidden_by_mean](variance_harm_hidden_by_mean.md) | A harm of the variance was dropped, and the pair read as helpful |
| [W2](W2.md) | One recorded series missed 27% of its couplings |
| [W6](W6.md) | Whether a train's error codes were dropped depended on its draw |
| [W7](W7.md) | Adjacent error codes, or a code in most readings, were not recognized |
| [W8](W8.md) | Two kinds of signal seemed to miss more than a tenth of their couplings |
| [W11](W11.md) | A cleared pair that reopened read as uncoupled until its sweep gave up |
| [W14](W14.md) | A confirmed coupling that is active four hours a day could be cleared under faults |
| [washout_collapses_noiseless_unit](washout_collapses_noiseless_unit.md) | After washouts, a sweep of a plant without noise never ended |
| [weak_relays_false_coupling](weak_relays_false_coupling.md) | Relays that were each below `min_effect` added up to a false coupling |
