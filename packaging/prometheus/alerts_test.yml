# Run with `promtool test rules alerts_test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: A change of leader neither fires BuddyNoLeader nor resets BuddyVolumesUnavailable
    interval: 15s
    input_series:
      - {series: 'buddy_controller_is_leader{instance="c1"}', values: 1 1 0 0 0}
      - {series: 'buddy_controller_is_leader{instance="c2"}', values: 0 0 1 1 1}
      - {series: 'buddy_volumes{instance="c1",state="unavailable"}', values: 0 3 stale}
      - {series: 'buddy_volumes{instance="c2",state="unavailable"}', values: _ _ 3 3 3}
    alert_rule_test:
      - {eval_time: 1m, alertname: BuddyNoLeader}
      - eval_time: 45s
        alertname: BuddyVolumesUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "3 volumes are not serving; `buddy status` gives the reasons."

  - name: Another cell's leader does not hide a cell without one
    interval: 15s
    input_series:
      - {series: 'up{job="buddy",role="controller",instance="c1",cell="0"}', values: 1x5}
      - {series: 'up{job="buddy",role="controller",instance="c2",cell="1"}', values: 0x5}
      - {series: 'buddy_controller_is_leader{instance="c1",cell="0"}', values: 1x5}
      - {series: 'buddy_volumes{instance="c1",cell="0",state="unavailable"}', values: 2x5}
    alert_rule_test:
      - eval_time: 1m
        alertname: BuddyNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, cell: "1"}
            exp_annotations: {summary: "No controller leads, so no volume can fail over."}
      - eval_time: 1m
        alertname: BuddyVolumesUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, cell: "0"}
            exp_annotations:
              summary: "2 volumes are not serving; `buddy status` gives the reasons."

  - name: An outage of six processes is one alert
    interval: 1m
    input_series:
      - {series: 'up{job="buddy",instance="s1"}', values: 0x10}
      - {series: 'up{job="buddy",instance="s2"}', values: 0x10}
      - {series: 'up{job="buddy",instance="s3"}', values: 0x10}
      - {series: 'up{job="buddy",instance="s4"}', values: 0x10}
      - {series: 'up{job="buddy",instance="s5"}', values: 0x10}
      - {series: 'up{job="buddy",instance="s6"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: BuddyProcessDown}
      - eval_time: 10m
        alertname: BuddyManyProcessesDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 6 processes do not answer.}
      - eval_time: 10m
        alertname: BuddyNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No controller leads, so no volume can fail over."}

  - name: A long drain does not fire BuddyVolumesDegraded, but an absent copy does
    interval: 1m
    input_series:
      - {series: 'buddy_volumes{state="degraded"}', values: 4x40 5x40}
      - {series: buddy_volumes_with_third_copy, values: 4x81}
      - {series: 'buddy_cluster_finding{code="volumes_moving"}', values: 2x81}
      - {series: 'buddy_cluster_finding{code="volumes_degraded"}', values: _x41 2x40}
    alert_rule_test:
      - {eval_time: 40m, alertname: BuddyVolumesDegraded}
      - eval_time: 80m
        alertname: BuddyVolumesDegraded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Volumes lack two complete copies; `buddy status` gives the reasons.

  - name: An election or a failover every 20 minutes does not suppress BuddyVolumesDegraded
    interval: 30s
    input_series:
      - {series: 'buddy_volumes{instance="c1",state="degraded"}', values: 1x39 stale}
      - {series: 'buddy_volumes{instance="c2",state="degraded"}', values: _x41 1x38 0 1x9}
      - {series: buddy_volumes_with_third_copy, values: 0x90}
      - {series: 'buddy_cluster_finding{instance="c1",code="volumes_degraded"}', values: 2x39 stale}
      - series: 'buddy_cluster_finding{instance="c2",code="volumes_degraded"}'
        values: _x41 2x38 stale 2x9
    alert_rule_test:
      - eval_time: 45m
        alertname: BuddyVolumesDegraded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Volumes lack two complete copies; `buddy status` gives the reasons.

  - name: A finding without a rule of its own alerts by its severity, across a change of leader
    interval: 1m
    input_series:
      - {series: 'buddy_cluster_finding{instance="c1",code="etcd_down"}', values: 2x2 stale}
      - {series: 'buddy_cluster_finding{instance="c2",code="etcd_down"}', values: _x3 2x5}
      - {series: 'buddy_cluster_finding{instance="c2",code="volumes_moving"}', values: 2x8}
      - {series: 'buddy_cluster_finding{instance="c2",code="etcd_error"}', values: 3x8}
    alert_rule_test:
      - eval_time: 6m
        alertname: BuddyClusterWarning
        exp_alerts:
          - exp_labels: {severity: warning, code: etcd_down}
            exp_annotations: {summary: "`buddy status` reports etcd_down."}
      - eval_time: 6m
        alertname: BuddyClusterCritical
        exp_alerts:
          - exp_labels: {severity: critical, code: etcd_error}
            exp_annotations: {summary: "`buddy status` reports etcd_error."}

  - name: A slow server alerts by name, and its healthy peer does not
    interval: 1m
    input_series:
      - {series: 'buddy_server_is_suspect{instance="s1",loop="0"}', values: 1x20}
      - {series: 'buddy_server_is_suspect{instance="s2",loop="0"}', values: 0x20}
      - {series: 'buddy_server_disk_operations_total{instance="s1",operation="write"}', values: 0+100x20}
      - {series: 'buddy_server_disk_latency_seconds_total{instance="s1",operation="write"}', values: 0+5x20}
      - {series: 'buddy_server_disk_operations_total{instance="s2",operation="write"}', values: 0+100x20}
      - {series: 'buddy_server_disk_latency_seconds_total{instance="s2",operation="write"}', values: 0+0.1x20}
      - {series: 'buddy_server_round_trip_seconds{instance="s1",link="median"}', values: 0.012x20}
      - {series: 'buddy_server_round_trip_seconds{instance="s2",link="slowest"}', values: 0.012x20}
      - {series: 'buddy_server_segments_total{instance="s1"}', values: 0+1000x20}
      - {series: 'buddy_server_retransmissions_total{instance="s1"}', values: 0+30x20}
      - {series: 'buddy_server_segments_total{instance="s2"}', values: 0+1000x20}
      - {series: 'buddy_server_retransmissions_total{instance="s2"}', values: 0+2x20}
    alert_rule_test:
      - eval_time: 3m
        alertname: BuddyServerSuspect
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations: {summary: "s1 is much slower than its peers; `buddy status` has the measurement."}
      - eval_time: 15m
        alertname: BuddyDiskLatencyHigh
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1, operation: write}
            exp_annotations: {summary: "A disk write takes 50ms on s1."}
      - eval_time: 15m
        alertname: BuddyRoundTripHigh
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations: {summary: "A round trip from s1 takes 12ms."}
      - eval_time: 15m
        alertname: BuddyRetransmissionsHigh
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations: {summary: "s1 retransmits 3% of its segments."}
