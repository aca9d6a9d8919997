# Fixed bugs: diagnosis

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [declared_lag_ignored_on_weak_sides](declared_lag_ignored_on_weak_sides.md) | A diagnosis sought slow parts that the channel's declared lag excludes |
| [error_codes_collapse_limits](error_codes_collapse_limits.md) | A diagnosis fitted error codes as readings |
| [excluded_neighbor_breaks_limit](excluded_neighbor_breaks_limit.md) | A strong neighbour that could not hold gave a complete limit near neutral |
| [joint_check_masked_by_third_parameter](joint_check_masked_by_third_parameter.md) | A helpful third parameter masked the joint check of two others |
| [joint_probe_hides_weaker_harm](joint_probe_hides_weaker_harm.md) | With several parameters, a weaker harm still gave a complete limit |
| [joint_push_needs_no_confirmation](joint_push_needs_no_confirmation.md) | A new joint push needed no confirmation |
| [loosened_fleet_needs_no_confirmation](loosened_fleet_needs_no_confirmation.md) | Six loosening fleet changes needed no confirmation |
| [narrower_push_keeps_harm_removed](narrower_push_keeps_harm_removed.md) | After a narrower push, a harm that grew stayed removed |
| [narrower_push_withdraws_diagnosed_limit](narrower_push_withdraws_diagnosed_limit.md) | A clearance at a narrower push withdrew the range of a harm that only the diagnosis had found |
| [noisy_pulse_collapses_irregular_limit](noisy_pulse_collapses_irregular_limit.md) | One noisy pulse ended a range long before a harmful band |
| [offline_helped_receiver_loses_limit](offline_helped_receiver_loses_limit.md) | A helped receiver that was offline lost its protection |
| [old_summary_skips_outdated_limit](old_summary_skips_outdated_limit.md) | A diagnosis of 0.3.0 was out of date on its page, and current in the list of limits |
| [old_tolerance_overrides_new](old_tolerance_overrides_new.md) | An earlier tolerance for one receiver overrode a stricter new one for all |
| [rediagnosis_drops_helped_receiver](rediagnosis_drops_helped_receiver.md) | A second diagnosis dropped the limit of a receiver whose verdict is helpful |
| [reduced_verdict_gives_complete_limit](reduced_verdict_gives_complete_limit.md) | A verdict of a reduced amplitude gave a complete limit at the full one |
| [removed_probe_drops_diagnosed_harm](removed_probe_drops_diagnosed_harm.md) | A removed probe dropped the limit of a harm that only the diagnosis had found |
| [rounding_actuator_keeps_limit_incomplete](rounding_actuator_keeps_limit_incomplete.md) | An actuator that rounds kept a limit incomplete |
| [second_diagnosis_drops_retained_harm](second_diagnosis_drops_retained_harm.md) | The second diagnosis after a channel's removal dropped the limit of that channel |
| [slightly_weaker_harm_gives_complete_limit](slightly_weaker_harm_gives_complete_limit.md) | A harm that was less than a quarter weaker during the diagnosis gave a complete limit |
| [slow_harm_on_helpful_side](slow_harm_on_helpful_side.md) | A slow harm was missed on a side whose short pulses help |
| [spikes_collapse_complete_limit](spikes_collapse_complete_limit.md) | Unrelated spikes shrank a complete range, and a harm of rare spikes lay inside one |
| [spread_collapses_mean_limit](spread_collapses_mean_limit.md) | The spread of far pushes narrowed the limit of the mean to nothing |
| [trials_beyond_neutral_count_as_harmless](trials_beyond_neutral_count_as_harmless.md) | Trials beyond a `neutral` that equals an extreme counted as harmless |
| [U3](U3.md) | "Diagnose pair" silently replaced a tolerance |
| [U5](U5.md) | A limit claimed a sustained push that was made only at its other end |
| [U8](U8.md) | Limits said "No limit is known" above that coupling's limit |
| [U9](U9.md) | A range that two channels of one receiver set named only one |
| [U11](U11.md) | Under a loop filter, "Diagnose harmful couplings" diagnosed the whole fleet |
| [U13](U13.md) | A check read "Passed" above the displayed tolerance |
| [U17](U17.md) | Limits and Harms showed an old range, a wrong status and an unexplained order |
| [varying_actuator_keeps_limit_incomplete](varying_actuator_keeps_limit_incomplete.md) | An actuator whose reach varies kept a limit incomplete |
| [W3](W3.md) | Limits were too often unsafe beside a small or reversed slow part |
| [weaker_harm_gives_complete_limit](weaker_harm_gives_complete_limit.md) | A harm that was weaker during the diagnosis gave a complete limit |
| [worse_diagnosis_is_discarded](worse_diagnosis_is_discarded.md) | A diagnosis that refuted the saved range was discarded |
