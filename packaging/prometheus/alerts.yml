# Alert rules for a scrape job named "buddy". The cluster-wide series come from the leader only, so
# `max` hides a change of leader. docs/runbook.md says what to do.
groups:
  - name: buddy
    rules:
      - alert: BuddyVolumesUnavailable
        expr: max(buddy_volumes{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes are not serving; `buddy status` gives the reasons."

      - alert: BuddyNoLeader
        expr: absent(buddy_controller_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so no volume can fail over.

      - alert: BuddyControlLogRolledBack
        expr: buddy_controller_log_rolled_back == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen records that the control log lacks."

      - alert: BuddyVolumesDegraded
        expr: max(buddy_volumes{state="degraded"}) - max(buddy_volumes_with_third_copy) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes lack two complete copies."

      - alert: BuddyRecopyPaused
        expr: >
          min(buddy_recopy_budget_bytes_per_second) == 0
          and max(buddy_volumes{state="degraded"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Volumes are degraded, and a budget of 0 keeps them from healing.

      - alert: BuddyProcessDown
        expr: up{job="buddy"} == 0 and on() (count(up{job="buddy"} == 0) <= 5)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      # One alert for an outage, instead of one per process.
      - alert: BuddyManyProcessesDown
        expr: count(up{job="buddy"} == 0) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} processes do not answer."

      - alert: BuddyDiskImpaired
        expr: buddy_server_condition >= 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow (2), full (3) or failed (4): {{ $value }}."

      - alert: BuddyDamagedBlocks
        expr: max(buddy_fleet_damaged_blocks) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} damaged blocks have not been repaired."

      - alert: BuddySpaceLow
        expr: max(buddy_fleet_reserved_bytes) / max(buddy_fleet_capacity_bytes) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is reserved."

      - alert: BuddyWriteLatencyHigh
        expr: max(buddy_fleet_write_p99_seconds) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The write p99 is {{ $value | humanizeDuration }}."

      - alert: BuddyGatewayTimeouts
        expr: increase(buddy_client_timeouts_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Requests on {{ $labels.instance }} have exceeded io_timeout."
