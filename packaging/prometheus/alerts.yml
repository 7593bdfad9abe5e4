# Alert rules for a scrape job named "buddy". The cluster-wide series come from the leaders only, so
# `max` hides a change of leader. With several cells, the targets file adds the label `cell`, and
# each cell alerts by itself. docs/runbook.md says what to do.
#
# buddy_cluster_finding has a series for each reason of the verdict of `buddy status`. Every one of
# them alerts, except for volumes_moving: by a rule of its own, or by one of the first two.
groups:
  - name: buddy
    rules:
      - alert: BuddyClusterCritical
        expr: max by (cell, code) (buddy_cluster_finding{code!~"volumes_unavailable|log_rolled_back"}) == 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "`buddy status` reports {{ $labels.code }}."

      - alert: BuddyClusterWarning
        expr: >
          max by (cell, code) (buddy_cluster_finding{
            code!~"volumes_degraded|volumes_moving|recopy_paused|space_low|blocks_damaged|servers_suspect"}) == 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`buddy status` reports {{ $labels.code }}."

      - alert: BuddyVolumesUnavailable
        expr: max by (cell) (buddy_volumes{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes are not serving; `buddy status` gives the reasons."

      - alert: BuddyNoLeader
        expr: >
          absent(buddy_controller_is_leader == 1)
          or count by (cell) (up{job="buddy", role="controller", cell!=""})
            unless count by (cell) (buddy_controller_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so no volume can fail over.

      - alert: BuddyControlLogRolledBack
        expr: buddy_controller_log_rolled_back == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen records that the control log lacks."

      # The range keeps a failover or an election, which hides the finding, from restarting the delay.
      - alert: BuddyVolumesDegraded
        expr: max by (cell) (max_over_time(buddy_cluster_finding{code="volumes_degraded"}[2m]))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Volumes lack two complete copies; `buddy status` gives the reasons.

      - alert: BuddyRecopyPaused
        expr: max by (cell) (buddy_cluster_finding{code="recopy_paused"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A budget of 0 keeps volumes from healing.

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
          summary: "The disk of {{ $labels.instance }} is slow (2), full (3), failed (4) or hung (5): {{ $value }}."

      - alert: BuddyServerSuspect
        expr: max by (cell, instance) (buddy_server_is_suspect) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers; `buddy status` has the measurement."

      # These three also see what is no outlier, such as a fault of a whole rack.
      - alert: BuddyDiskLatencyHigh
        expr: >
          sum by (cell, instance, operation) (rate(buddy_server_disk_latency_seconds_total[5m]))
          / sum by (cell, instance, operation) (rate(buddy_server_disk_operations_total[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A disk {{ $labels.operation }} takes {{ $value | humanizeDuration }} on {{ $labels.instance }}."

      - alert: BuddyRoundTripHigh
        expr: max by (cell, instance) (buddy_server_round_trip_seconds{link="median"}) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A round trip from {{ $labels.instance }} takes {{ $value | humanizeDuration }}."

      - alert: BuddyRetransmissionsHigh
        expr: >
          sum by (cell, instance) (rate(buddy_server_retransmissions_total[5m]))
          / sum by (cell, instance) (rate(buddy_server_segments_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} retransmits {{ $value | humanizePercentage }} of its segments."

      - alert: BuddyDamagedBlocks
        expr: max by (cell) (buddy_fleet_damaged_blocks) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} damaged blocks have not been repaired."

      - alert: BuddySpaceLow
        expr: max by (cell) (buddy_cluster_finding{code="space_low"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: There is little or no space for a new volume.

      - alert: BuddyWriteLatencyHigh
        expr: max by (cell) (buddy_fleet_write_p99_seconds) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The write p99 is {{ $value | humanizeDuration }}."

      - alert: BuddyGatewayTimeouts
        expr: increase(buddy_client_timeouts_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Requests on {{ $labels.instance }} have exceeded io_timeout."
