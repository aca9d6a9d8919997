# Fixed bugs: sidecar

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [failed_over_exporter_blocks_readings](failed_over_exporter_blocks_readings.md) | A query had no reading after its exporter failed over |
| [instant_sum_omits_down_target](instant_sum_omits_down_target.md) | An instant `sum()` omitted a target that was down |
| [killed_sidecar_leaves_command_running](killed_sidecar_leaves_command_running.md) | A killed sidecar's command outlived its timeout |
| [privileged_command_outlives_timeout](privileged_command_outlives_timeout.md) | A command that could not be killed outlived the proof of neutral |
| [prometheus_gap_extends_max_age](prometheus_gap_extends_max_age.md) | One gap in a series let a stale Prometheus sample count as a reading |
| [prometheus_name_pattern_hides_stale_series](prometheus_name_pattern_hides_stale_series.md) | A fresh series hid a stale one of another name |
| [prometheus_name_pattern_ignores_scrape_interval](prometheus_name_pattern_ignores_scrape_interval.md) | A name pattern lost half of its readings at a scrape interval of 60 s |
| [prometheus_name_pattern_times_out](prometheus_name_pattern_times_out.md) | A pattern with hundreds of metric names timed out |
| [range_aggregate_omits_down_target](range_aggregate_omits_down_target.md) | An aggregate of a range function omitted a target that was down |
| [sidecar_error_reveals_password](sidecar_error_reveals_password.md) | An error page could put the Base64 of the plant's password into the sidecar's log |
| [sidecar_hold_ignores_unresolved_trial_write](sidecar_hold_ignores_unresolved_trial_write.md) | A trial's unresolved write did not delay the hold |
| [sidecar_password_encoding](sidecar_password_encoding.md) | The sidecar encoded a URL's password as Latin-1 |
| [sidecar_sends_unfilled_placeholder](sidecar_sends_unfilled_placeholder.md) | The sidecar sent a literal placeholder to the actuator |
| [sidecar_target_timeout_is_capped](sidecar_target_timeout_is_capped.md) | An HTTP target's `timeout_seconds` was capped at 300 |
| [sidecar_trial_returns_hold_sample](sidecar_trial_returns_hold_sample.md) | An undisturbed sidecar trial returned a sample of the hold |
| [hung_source_drops_all_channels](hung_source_drops_all_channels.md) | A source that hangs makes all of a sidecar's channels missing |
