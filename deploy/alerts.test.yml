# Run with `promtool test rules deploy/alerts.test.yml`. Group 0 has the fault, and any other group must raise no alert.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: replicas fail one after another, until no series is left
    interval: 15s
    input_series:
      - { series: 'ssc_quorum_size{group="0",member="0"}', values: '3x60 stale' }
      - { series: 'ssc_phase{group="0",member="0",phase="serving"}', values: '1x60 stale' }
      - { series: 'ssc_phase{group="0",member="1",phase="draining"}', values: '1x60 stale' }
      - { series: 'ssc_phase{group="0",member="2",phase="serving"}', values: '1x50 stale' }
      - { series: 'ssc_phase{group="0",member="3",phase="serving"}', values: '1x20 stale' }
      - { series: 'ssc_quorum_size{group="1",member="0"}', values: '1x240' }
      - { series: 'ssc_phase{group="1",member="0",phase="serving"}', values: '1x240' }
    alert_rule_test:
      - { eval_time: 10m, alertname: SscQuorumMarginExhausted }
      - eval_time: 11m
        alertname: SscQuorumMarginExhausted
        exp_alerts:
          - exp_labels: { severity: critical, group: "0" }
            exp_annotations:
              summary: Group 0 loses its quorum at the next failure
              runbook: docs/runbooks.md#sscquorummarginexhausted
      - { eval_time: 12m, alertname: SscQuorumLost }
      - eval_time: 14m
        alertname: SscQuorumLost
        exp_alerts:
          - exp_labels: { severity: critical, group: "0" }
            exp_annotations:
              summary: Group 0 has no quorum and declines all requests
              runbook: docs/runbooks.md#sscquorumlost
      - eval_time: 1h
        alertname: SscQuorumLost
        exp_alerts:
          - exp_labels: { severity: critical, group: "0" }
            exp_annotations:
              summary: Group 0 has no quorum and declines all requests
              runbook: docs/runbooks.md#sscquorumlost

  - name: a replica is down, and another does not finish its sync
    interval: 15s
    input_series:
      - { series: 'up{job="ssc",instance="a:9100"}', values: '0x160' }
      - { series: 'up{job="ssc",instance="b:9100"}', values: '1x160' }
      - { series: 'ssc_phase{group="0",member="1",phase="serving"}', values: '0x160' }
      - { series: 'ssc_phase{group="1",member="1",phase="serving"}', values: '0x100 1x60' }
    alert_rule_test:
      - { eval_time: 4m, alertname: SscReplicaDown }
      - eval_time: 6m
        alertname: SscReplicaDown
        exp_alerts:
          - exp_labels: { severity: warning, job: ssc, instance: "a:9100" }
            exp_annotations:
              summary: The replica at a:9100 cannot be scraped
              runbook: docs/runbooks.md#sscreplicadown
      - eval_time: 31m
        alertname: SscReplicaNotServing
        exp_alerts:
          - exp_labels: { severity: warning, group: "0", member: "1", phase: serving }
            exp_annotations:
              summary: Replica 0.1 runs but does not serve
              runbook: docs/runbooks.md#sscreplicanotserving

  - name: a group stalls, but one lagging replica is no stall
    interval: 15s
    input_series:
      - { series: 'ssc_block_timestamp_seconds{group="0",member="0"}', values: '0+15x4 60x20' }
      - { series: 'ssc_block_timestamp_seconds{group="1",member="0"}', values: '0x24' }
      - { series: 'ssc_block_timestamp_seconds{group="1",member="1"}', values: '0+15x24' }
    alert_rule_test:
      - { eval_time: 90s, alertname: SscCommitStalled }
      - eval_time: 3m
        alertname: SscCommitStalled
        exp_alerts:
          - exp_labels: { severity: critical, group: "0" }
            exp_annotations:
              summary: Group 0 has certified no block for 2m 0s
              runbook: docs/runbooks.md#ssccommitstalled

  - name: the clocks of a group step between two scrapes, and one clock stays wrong
    interval: 15s
    input_series:
      - { series: 'ssc_clock_step_seconds{group="0",member="0"}', values: '0x4 -172800x4 0x8' }
      - { series: 'ssc_block_time_offset_seconds{group="0",member="0"}', values: '0x12 600x4' }
      - { series: 'ssc_clock_step_seconds{group="1",member="0"}', values: '60x16' }
      - { series: 'ssc_clock_step_seconds{group="1",member="1"}', values: '0x16' }
      - { series: 'ssc_clock_step_seconds{group="1",member="2"}', values: '0x16' }
      - { series: 'ssc_clock_timestamp_seconds{group="0",member="1"}', values: '120+15x16' }
      - { series: 'ssc_clock_timestamp_seconds{group="1",member="1"}', values: '1+15x16' }
    alert_rule_test:
      - { eval_time: 1m, alertname: SscClockStepped }
      - eval_time: 90s
        alertname: SscClockStepped
        exp_alerts:
          - exp_labels: { severity: warning, group: "0" }
            exp_annotations:
              summary: The clocks of group 0 stepped by 2d 0h 0m 0s
              runbook: docs/runbooks.md#sscclockstepped
      - { eval_time: 3m, alertname: SscClockStepped }
      - eval_time: 4m
        alertname: SscClockStepped
        exp_alerts:
          - exp_labels: { severity: warning, group: "0" }
            exp_annotations:
              summary: The clocks of group 0 stepped by 10m 0s
              runbook: docs/runbooks.md#sscclockstepped
      - eval_time: 1m
        alertname: SscClockWrong
        exp_alerts:
          - exp_labels: { severity: warning, group: "0", member: "1" }
            exp_annotations:
              summary: The clock of replica 0.1 is 2m 0s off
              runbook: docs/runbooks.md#sscclockwrong

  - name: a stream lags at most replicas of its source, not at one or at those that catch up
    interval: 15s
    input_series:
      - { series: 'ssc_quorum_size{group="1",member="0"}', values: '3x20' }
      - { series: 'ssc_phase{group="1",member="0",phase="serving"}', values: '1x20' }
      - { series: 'ssc_phase{group="1",member="1",phase="serving"}', values: '1x20' }
      - { series: 'ssc_phase{group="1",member="2",phase="serving"}', values: '0x20' }
      - { series: 'ssc_stream_lag_seconds{group="1",member="0",destination="0"}', values: '0+15x20' }
      - { series: 'ssc_stream_lag_seconds{group="1",member="1",destination="0"}', values: '0+15x20' }
      - { series: 'ssc_stream_lag_seconds{group="1",member="0",destination="2"}', values: '0+15x20' }
      - { series: 'ssc_stream_lag_seconds{group="1",member="2",destination="2"}', values: '0+15x20' }
    alert_rule_test:
      - { eval_time: 1m, alertname: SscStreamLagging }
      - eval_time: 2m
        alertname: SscStreamLagging
        exp_alerts:
          - exp_labels: { severity: critical, destination: "0" }
            exp_annotations:
              summary: Group 0 has left messages unacknowledged for 2m 0s
              runbook: docs/runbooks.md#sscstreamlagging

  - name: most replicas of a group report a broken stream, not just one
    interval: 15s
    input_series:
      - { series: 'ssc_broken_streams{group="0",member="0"}', values: '0 0 1x10' }
      - { series: 'ssc_broken_streams{group="0",member="1"}', values: '1x12' }
      - { series: 'ssc_broken_streams{group="0",member="2"}', values: '0x12' }
    alert_rule_test:
      - { eval_time: 15s, alertname: SscStreamBroken }
      - eval_time: 1m
        alertname: SscStreamBroken
        exp_alerts:
          - exp_labels: { severity: critical, group: "0" }
            exp_annotations:
              summary: Group 0 has stopped streams after a rollback
              runbook: docs/runbooks.md#sscstreambroken

  - name: more than 1% of the calls and requests are refused
    interval: 15s
    input_series:
      - { series: 'ssc_refused_calls_total{group="0",member="0"}', values: '0+150x40' }
      - { series: 'ssc_transactions_total{group="0",member="0"}', values: '0+3000x40' }
      - { series: 'ssc_shed_requests_total{group="0",member="0"}', values: '0+150x40' }
      - { series: 'ssc_overloaded_requests_total{group="0",member="0"}', values: '0+150x40' }
      - { series: 'ssc_request_duration_seconds_count{group="0",member="0"}', values: '0+6000x40' }
      - { series: 'ssc_refused_calls_total{group="1",member="0"}', values: '0+15x40' }
      - { series: 'ssc_transactions_total{group="1",member="0"}', values: '0+3000x40' }
      - { series: 'ssc_shed_requests_total{group="1",member="0"}', values: '0+15x40' }
      - { series: 'ssc_overloaded_requests_total{group="1",member="0"}', values: '0+15x40' }
      - { series: 'ssc_request_duration_seconds_count{group="1",member="0"}', values: '0+6000x40' }
    alert_rule_test:
      - { eval_time: 4m, alertname: SscCallsRefused }
      - eval_time: 8m
        alertname: SscCallsRefused
        exp_alerts:
          - exp_labels: { severity: warning, group: "0" }
            exp_annotations:
              summary: The services of group 0 get 10 calls/s refused
              runbook: docs/runbooks.md#ssccallsrefused
      - eval_time: 8m
        alertname: SscRequestsRefused
        exp_alerts:
          - exp_labels: { severity: warning, group: "0" }
            exp_annotations:
              summary: Group 0 refuses 20 requests/s for lack of capacity
              runbook: docs/runbooks.md#sscrequestsrefused

  - name: a disk and the storage capacity fill up
    interval: 1m
    input_series:
      - { series: 'ssc_disk_total_bytes{group="0",member="0"}', values: '1000x300' }
      - { series: 'ssc_disk_available_bytes{group="0",member="0"}', values: '480-2x220 40x60' }
      - { series: 'ssc_disk_total_bytes{group="1",member="0"}', values: '1000x300' }
      - { series: 'ssc_disk_available_bytes{group="1",member="0"}', values: '300x300' }
      - { series: 'ssc_storage_limit_bytes{group="0",member="0"}', values: '100x300' }
      - { series: 'ssc_storage_bytes{group="0",member="0"}', values: '90x300' }
      - { series: 'ssc_storage_limit_bytes{group="1",member="0"}', values: '100x300' }
      - { series: 'ssc_storage_bytes{group="1",member="0"}', values: '70x300' }
    alert_rule_test:
      - eval_time: 40m
        alertname: SscDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, group: "0", member: "0" }
            exp_annotations:
              summary: The disk of replica 0.0 has 40% left
              runbook: docs/runbooks.md#sscdiskfilling
      - { eval_time: 40m, alertname: SscDiskAlmostFull }
      - eval_time: 4h
        alertname: SscDiskAlmostFull
        exp_alerts:
          - exp_labels: { severity: critical, group: "0", member: "0" }
            exp_annotations:
              summary: The disk of replica 0.0 has 4% left
              runbook: docs/runbooks.md#sscdiskalmostfull
      - eval_time: 40m
        alertname: SscStorageFilling
        exp_alerts:
          - exp_labels: { severity: warning, group: "0" }
            exp_annotations:
              summary: Group 0 uses 90% of its storage capacity
              runbook: docs/runbooks.md#sscstoragefilling

  - name: repeated failures of timers fire, and a single one does not
    interval: 1m
    input_series:
      - { series: 'ssc_failed_timers_total{group="0",member="0"}', values: '0+1x20' }
      - { series: 'ssc_failed_timers_total{group="1",member="0"}', values: '0x5 1x15' }
    alert_rule_test:
      - eval_time: 15m
        alertname: SscTimersFailing
        exp_alerts:
          - exp_labels: { severity: warning, group: "0" }
            exp_annotations:
              summary: Timers of group 0 keep failing
              runbook: docs/runbooks.md#ssctimersfailing

  - name: a group near its disk capacity fires, whatever a halted replica reports
    interval: 1m
    input_series:
      - { series: 'ssc_disk_required_bytes{group="0",member="0"}', values: '90x10' }
      - { series: 'ssc_disk_capacity_bytes{group="0",member="0"}', values: '100x10' }
      - { series: 'ssc_disk_required_bytes{group="0",member="1"}', values: '0x10' }
      - { series: 'ssc_disk_capacity_bytes{group="0",member="1"}', values: '0x10' }
    alert_rule_test:
      - eval_time: 6m
        alertname: SscDiskCapacityFilling
        exp_alerts:
          - exp_labels: { severity: warning, group: "0" }
            exp_annotations:
              summary: Group 0 needs 90% of its disk space
              runbook: docs/runbooks.md#sscdiskcapacityfilling

  - name: a full disk fires until the replica has resumed
    interval: 15s
    input_series:
      - { series: 'ssc_phase{group="0",member="1",phase="disk_full"}', values: '0 1 0 1 0x20' }
    alert_rule_test:
      - eval_time: 30s
        alertname: SscDiskFull
        exp_alerts:
          - exp_labels: { severity: critical, group: "0", member: "1", phase: disk_full }
            exp_annotations:
              summary: Replica 0.1 has halted on a full disk
              runbook: docs/runbooks.md#sscdiskfull
      - { eval_time: 4m, alertname: SscDiskFull }

  - name: a block that matched only at its second execution fires too
    interval: 15s
    input_series:
      - { series: 'ssc_queue_entries{group="0",member="2",queue="repeated_blocks"}', values: '0 0 1 1' }
    alert_rule_test:
      - { eval_time: 15s, alertname: SscReplicaDiverged }
      - eval_time: 30s
        alertname: SscReplicaDiverged
        exp_alerts:
          - exp_labels: { severity: critical, group: "0", member: "2", queue: repeated_blocks }
            exp_annotations:
              summary: Replica 0.2 computed another state than its group certified
              runbook: docs/runbooks.md#sscreplicadiverged

  - name: a divergence that one scrape saw fires until the replica is repaired
    interval: 15s
    input_series:
      - { series: 'ssc_phase{group="0",member="2",phase="diverged"}', values: '0 0 1 stale _x240 0x10' }
    alert_rule_test:
      - { eval_time: 15s, alertname: SscReplicaDiverged }
      - eval_time: 30s
        alertname: SscReplicaDiverged
        exp_alerts:
          - exp_labels: { severity: critical, group: "0", member: "2", phase: diverged }
            exp_annotations:
              summary: Replica 0.2 computed another state than its group certified
              runbook: docs/runbooks.md#sscreplicadiverged
      - eval_time: 1h
        alertname: SscReplicaDiverged
        exp_alerts:
          - exp_labels: { severity: critical, group: "0", member: "2", phase: diverged }
            exp_annotations:
              summary: Replica 0.2 computed another state than its group certified
              runbook: docs/runbooks.md#sscreplicadiverged
      - { eval_time: 62m, alertname: SscReplicaDiverged }
