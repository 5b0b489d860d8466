# Prometheus alert rules for Gemlog. docs/runbooks.md has the response to each.
# They assume one cluster, with its servers in a job named gemlog that is scraped at least once a
# minute. Its controllers may be in a job named gemlog-controllers.
groups:
  - name: gemlog
    rules:
      - alert: GemlogServerDown
        expr: up{job="gemlog"} == 0 or gemlog_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is down or has not registered" }
      # The rules below need at least one server that answers.
      - alert: GemlogClusterDown
        expr: absent(up{job="gemlog"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No server answers" }
      - alert: GemlogShardsWithoutPrimary
        # The sum is also too low while a new server is not a target yet.
        expr: >-
          sum(gemlog_primary_shards) < max(gemlog_cluster_shards)
          unless count(up{job="gemlog"}) < max(gemlog_cluster_servers)
          or max(gemlog_controller_unavailable_shards) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Some shards have no primary, so their logs are unavailable" }
      - alert: GemlogServerNotScraped
        expr: max(gemlog_cluster_servers) - count(up{job="gemlog"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The job gemlog lacks {{ $value }} of the cluster's servers" }
      - alert: GemlogSingleCopyWrites
        expr: sum(rate(gemlog_single_copy_writes_total[3m])) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Writes were acknowledged with one copy" }
      - alert: GemlogShardsDegraded
        expr: sum(gemlog_degraded_shards) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} shards are below full strength" }
      - alert: GemlogNoController
        expr: avg(gemlog_controller_connected) < 0.5
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The controllers have no leader, so no failure can be handled" }
      - alert: GemlogControllerDown
        expr: quantile(0.5, gemlog_unreachable_controllers) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Most servers cannot reach one or more controllers" }
      - alert: GemlogCertificateExpiry
        expr: gemlog_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }}, or its CA, expires within 14 days" }
      - alert: GemlogClockStep
        expr: max(gemlog_unconfirmed_clock_step_seconds) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The clocks differ by {{ $value }} s from the stored time" }
      - alert: GemlogSlowDisk
        expr: gemlog_quarantined == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is quarantined for a slow or full disk" }
      - alert: GemlogDiskAlmostFull
        expr: predict_linear(gemlog_disk_headroom_bytes[1h], 6 * 3600) < 0 and gemlog_disk_headroom_bytes > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within 6 hours" }
      - alert: GemlogDiskFull
        expr: gemlog_disk_headroom_bytes == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} has no room for appends" }
      - alert: GemlogLogIndexAlmostFull
        expr: gemlog_log_index_bytes > 0.8 * gemlog_log_index_limit_bytes
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} will soon refuse new logs: add memory or servers" }
      - alert: GemlogErasureOverdue
        expr: gemlog_erasure_lag_seconds > 24 * 3600
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has not erased deleted entries for 24 hours" }
      - alert: GemlogDamagedData
        expr: gemlog_damaged_shards > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has corrupt data that no replica has repaired" }
      - alert: GemlogOverload
        expr: rate(gemlog_overload_refusals_total[3m]) > 0 or rate(gemlog_backlogged_seconds_total[3m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is refusing or delaying writes" }
