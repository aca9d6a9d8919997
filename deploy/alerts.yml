# Prometheus alert rules. They expect one cluster in a scrape job named "vantra"; see docs/monitoring.md.
groups:
  - name: vantra
    rules:
      - alert: VantraQuarantine
        expr: max by (loop, resources, values) (vantra_quarantine_age_seconds)
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.loop }} may still apply {{ $labels.values }} on {{ $labels.resources }};
            its lease expired {{ $value | humanizeDuration }} ago.
          description: >-
            Restart the loop's agent, which proves neutral. If that is impossible, return the actuator to
            neutral, make sure that the process is dead, and run `vantra quarantine release`.
      - alert: VantraRestoreUnconfirmed
        expr: max(vantra_restore_unconfirmed) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No experiment starts until `vantra quarantine confirm-restore` confirms the restore.
      - alert: VantraNoQuorum
        expr: absent(vantra_quorum == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node reaches a quorum. Holds and pushes end by themselves, and the map is unreadable.
      - alert: VantraStoreFull
        expr: max(vantra_store_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The store is out of space, so no new experiment starts.
      - alert: VantraDataGroupUnavailable
        expr: max by (group) (vantra_data_group_available) == 0 or max by (group) (vantra_data_group_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Data group {{ $labels.group }} has no quorum or no space, so its results are not saved.
      - alert: VantraNodeUnavailable
        expr: up{job="vantra"} == 0 or vantra_quorum == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or cut off from the quorum."
      - alert: VantraEmergencyStop
        expr: max(vantra_emergency_stops) > 0
        labels: {severity: warning}
        annotations:
          summary: An emergency stop is in force. `vantra stops list` shows the loops that have not confirmed.
      - alert: VantraLoopsOffline
        expr: max(vantra_online_loops) / max(vantra_loops) < 0.95
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the loops are connected; see `vantra fleet loops --offline`."
      - alert: VantraSweepStalled
        expr: >-
          max(changes(vantra_sweep_experiments[12h])) == 0
          and min(min_over_time(vantra_sweep_state{state="running"}[12h])) == 1
          and max(vantra_sweep_age_seconds) > 12 * 3600
          and max(max_over_time(vantra_blackout[12h])) == 0
          and max(max_over_time(vantra_sweep_awaits_time_of_day[12h])) == 0
        labels: {severity: warning}
        annotations:
          summary: The running sweep has finished no experiment in 12 hours.
      - alert: VantraManyVoids
        expr: sum(max by (reason) (vantra_sweep_voids{reason!="cancelled"})) / (max(vantra_sweep_experiments) > 100) > 0.1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the sweep's experiments are void; `vantra status` shows why."
      - alert: VantraSlowLeaseGrants
        expr: histogram_quantile(0.99, sum by (le) (rate(vantra_lease_grant_seconds_bucket[15m]))) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of lease grants is {{ $value | humanizeDuration }}. Check the nodes' disks and CPU."
      - alert: VantraAlertDeliveryFailing
        expr: sum(rate(vantra_events_total{event="alert_delivery_failures"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: An Alertmanager does not accept the alerts about couplings. The leader's log has the cause.
