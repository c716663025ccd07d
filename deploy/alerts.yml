# Prometheus alert rules. Each `runbook` is a section of docs/runbooks.md, and alerts.test.yml tests each rule.
groups:
  - name: ssc
    rules:
      # The further failures that a group tolerates. A replica that is down has no series, so a group whose replicas
      # are all down is known only from its earlier samples.
      - record: group:ssc_quorum_size
        expr: >
          max by (cluster_id, group) (ssc_quorum_size)
          or max by (cluster_id, group) (max_over_time(ssc_quorum_size[6h]))
      - record: group:ssc_quorum_margin
        expr: >
          (sum by (cluster_id, group) (ssc_phase{phase=~"serving|draining"}) or 0 * group:ssc_quorum_size)
          - group:ssc_quorum_size

      - alert: SscQuorumLost
        expr: group:ssc_quorum_margin < 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Group {{ $labels.group }} has no quorum and declines all requests
          runbook: docs/runbooks.md#sscquorumlost

      - alert: SscQuorumMarginExhausted
        expr: group:ssc_quorum_margin == 0 and group:ssc_quorum_size > 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Group {{ $labels.group }} loses its quorum at the next failure
          runbook: docs/runbooks.md#sscquorummarginexhausted

      - alert: SscReplicaDown
        expr: up{job="ssc"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The replica at {{ $labels.instance }} cannot be scraped
          runbook: docs/runbooks.md#sscreplicadown

      - alert: SscReplicaNotServing
        expr: ssc_phase{phase="serving"} == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Replica {{ $labels.group }}.{{ $labels.member }} runs but does not serve
          runbook: docs/runbooks.md#sscreplicanotserving

      # An idle group certifies a block every 10 s.
      - alert: SscCommitStalled
        expr: min by (cluster_id, group) (timestamp(ssc_block_timestamp_seconds) - ssc_block_timestamp_seconds) > 30
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Group {{ $labels.group }} has certified no block for {{ $value | humanizeDuration }}
          runbook: docs/runbooks.md#ssccommitstalled

      # The median, so that one replica that lags or lies raises no alert.
      - alert: SscClockStepped
        expr: >
          quantile by (cluster_id, group) (0.5, abs(ssc_clock_step_seconds)) > 0
          or quantile by (cluster_id, group) (0.5, abs(ssc_block_time_offset_seconds)) > 5
        labels: { severity: warning }
        annotations:
          summary: The clocks of group {{ $labels.group }} stepped by {{ $value | humanizeDuration }}
          runbook: docs/runbooks.md#sscclockstepped

      - alert: SscClockWrong
        expr: abs(ssc_clock_timestamp_seconds - timestamp(ssc_clock_timestamp_seconds)) > 5
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The clock of replica {{ $labels.group }}.{{ $labels.member }} is {{ $value | humanizeDuration }} off
          runbook: docs/runbooks.md#sscclockwrong

      # Only serving replicas count, and their median, so that one that lags or lies raises no alert. A replica
      # without a backlog has no series, hence the count.
      - alert: SscStreamLagging
        expr: >
          max by (cluster_id, destination) (
            quantile by (cluster_id, group, destination) (0.5, ssc_stream_lag_seconds)
            and (
              count by (cluster_id, group, destination) (
                ssc_stream_lag_seconds > 10
                and on (cluster_id, group, member) ssc_phase{phase=~"serving|draining"} == 1
              )
              > on (cluster_id, group) group_left () group:ssc_quorum_size / 2
            )
          )
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Group {{ $labels.destination }} has left messages unacknowledged for {{ $value | humanizeDuration }}
          runbook: docs/runbooks.md#sscstreamlagging

      # The median, so that one replica that lags or lies raises no alert.
      - alert: SscStreamBroken
        expr: quantile by (cluster_id, group) (0.5, ssc_broken_streams) >= 1
        labels: { severity: critical }
        annotations:
          summary: Group {{ $labels.group }} has stopped streams after a rollback
          runbook: docs/runbooks.md#sscstreambroken

      # A replica that replays its log counts old refusals again, hence the median.
      - alert: SscCallsRefused
        expr: >
          quantile by (cluster_id, group) (0.5, rate(ssc_refused_calls_total[2m]))
          > 0.01 * quantile by (cluster_id, group) (0.5, rate(ssc_transactions_total[2m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The services of group {{ $labels.group }} get {{ $value | humanize }} calls/s refused
          runbook: docs/runbooks.md#ssccallsrefused

      - alert: SscRequestsRefused
        expr: >
          sum by (cluster_id, group) (rate(ssc_shed_requests_total[2m]))
          + quantile by (cluster_id, group) (0.5, rate(ssc_overloaded_requests_total[2m]))
          > 0.01 * sum by (cluster_id, group) (rate(ssc_request_duration_seconds_count[2m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Group {{ $labels.group }} refuses {{ $value | humanize }} requests/s for lack of capacity
          runbook: docs/runbooks.md#sscrequestsrefused

      - alert: SscDiskFilling
        expr: >
          ssc_disk_available_bytes / ssc_disk_total_bytes < 0.2
          or ssc_disk_available_bytes / ssc_disk_total_bytes < 0.5
          and predict_linear(ssc_disk_available_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The disk of replica {{ $labels.group }}.{{ $labels.member }} has {{ $value | humanizePercentage }} left
          runbook: docs/runbooks.md#sscdiskfilling

      - alert: SscDiskAlmostFull
        expr: ssc_disk_available_bytes / ssc_disk_total_bytes < 0.05
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The disk of replica {{ $labels.group }}.{{ $labels.member }} has {{ $value | humanizePercentage }} left
          runbook: docs/runbooks.md#sscdiskalmostfull

      - alert: SscDiskFull
        expr: max_over_time(ssc_phase{phase="disk_full"}[2m]) == 1
        labels: { severity: critical }
        annotations:
          summary: Replica {{ $labels.group }}.{{ $labels.member }} has halted on a full disk
          runbook: docs/runbooks.md#sscdiskfull

      - alert: SscDiskCapacityFilling
        expr: quantile by (cluster_id, group) (0.5, (ssc_disk_required_bytes > 0) / ssc_disk_capacity_bytes) > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Group {{ $labels.group }} needs {{ $value | humanizePercentage }} of its disk space
          runbook: docs/runbooks.md#sscdiskcapacityfilling

      - alert: SscStorageFilling
        expr: quantile by (cluster_id, group) (0.5, ssc_storage_bytes / ssc_storage_limit_bytes) > 0.8
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Group {{ $labels.group }} uses {{ $value | humanizePercentage }} of its storage capacity
          runbook: docs/runbooks.md#sscstoragefilling

      # Three failures within an hour. The median ignores a replica that counts them again in a replay.
      - alert: SscTimersFailing
        expr: quantile by (cluster_id, group) (0.5, increase(ssc_failed_timers_total[1h])) > 2.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Timers of group {{ $labels.group }} keep failing
          runbook: docs/runbooks.md#ssctimersfailing

      # A diverged replica halts and keeps serving its metrics. The range covers a process that is then stopped.
      # One whose second execution of the block matched keeps running, and counts that block until it restarts.
      - alert: SscReplicaDiverged
        expr: |
          last_over_time(ssc_phase{phase="diverged"}[6h]) == 1
          or on (cluster_id, group, member) last_over_time(ssc_queue_entries{queue="repeated_blocks"}[6h]) > 0
        labels: { severity: critical }
        annotations:
          summary: Replica {{ $labels.group }}.{{ $labels.member }} computed another state than its group certified
          runbook: docs/runbooks.md#sscreplicadiverged
