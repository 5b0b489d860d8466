# Unit tests of the alert rules, at the longest supported scrape interval. Run by test-monitoring.
rule_files: [../tools/cli/src/distribution/alerts.yml]
evaluation_interval: 1m
tests:
  - name: one server is down and one has not registered
    interval: 1m
    input_series:
      - { series: 'up{job="gemlog",instance="a"}', values: 1 0x9 }
      - { series: 'up{job="gemlog",instance="b"}', values: 1x10 }
      - { series: 'gemlog_ready{instance="b"}', values: 1 0x9 }
    alert_rule_test:
      - { eval_time: 2m, alertname: GemlogServerDown }
      - eval_time: 3m
        alertname: GemlogServerDown
        exp_alerts:
          - exp_labels: { severity: warning, job: gemlog, instance: a }
            exp_annotations: { summary: "a is down or has not registered" }
          - exp_labels: { severity: warning, instance: b }
            exp_annotations: { summary: "b is down or has not registered" }
      - { eval_time: 9m, alertname: GemlogClusterDown }

  - name: every server is down
    interval: 1m
    input_series:
      - { series: 'up{job="gemlog",instance="a"}', values: 1 0x9 }
    alert_rule_test:
      - { eval_time: 1m, alertname: GemlogClusterDown }
      - eval_time: 2m
        alertname: GemlogClusterDown
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No server answers" }

  - name: a failover succeeds, and then a shard loses its primary
    interval: 1m
    input_series:
      - { series: 'gemlog_cluster_shards{instance="a"}', values: 4x9 }
      - { series: 'gemlog_primary_shards{instance="a"}', values: 2 2 4 4 3x5 }
      - { series: 'gemlog_primary_shards{instance="b"}', values: 2 stale }
    alert_rule_test:
      - { eval_time: 3m, alertname: GemlogShardsWithoutPrimary }
      - eval_time: 5m
        alertname: GemlogShardsWithoutPrimary
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Some shards have no primary, so their logs are unavailable" }

  - name: a new server takes shards and is not a target, and then a shard loses all members
    interval: 1m
    input_series:
      - { series: 'up{job="gemlog",instance="a"}', values: 1x20 }
      - { series: 'gemlog_cluster_servers{instance="a"}', values: 1 2x19 }
      - { series: 'gemlog_cluster_shards{instance="a"}', values: 4x20 }
      - { series: 'gemlog_primary_shards{instance="a"}', values: 4 2x19 }
      - { series: 'gemlog_controller_unavailable_shards{instance="c"}', values: 0x14 1x5 }
    alert_rule_test:
      - { eval_time: 14m, alertname: GemlogShardsWithoutPrimary }
      - eval_time: 11m
        alertname: GemlogServerNotScraped
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The job gemlog lacks 1 of the cluster's servers" }
      - eval_time: 17m
        alertname: GemlogShardsWithoutPrimary
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Some shards have no primary, so their logs are unavailable" }

  - name: writes have one copy for three minutes
    interval: 1m
    input_series:
      - { series: 'gemlog_single_copy_writes_total{instance="a"}', values: 0 0 0 5 9 20x9 }
    alert_rule_test:
      - { eval_time: 2m, alertname: GemlogSingleCopyWrites }
      - eval_time: 4m
        alertname: GemlogSingleCopyWrites
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Writes were acknowledged with one copy" }
      - { eval_time: 10m, alertname: GemlogSingleCopyWrites }

  - name: shards stay degraded
    interval: 1m
    input_series:
      - { series: 'gemlog_degraded_shards{instance="a"}', values: 2x20 }
      - { series: 'gemlog_degraded_shards{instance="b"}', values: 3x20 }
    alert_rule_test:
      - { eval_time: 14m, alertname: GemlogShardsDegraded }
      - eval_time: 15m
        alertname: GemlogShardsDegraded
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "5 shards are below full strength" }

  - name: one server is cut off, and then all lose the controllers
    interval: 1m
    input_series:
      - { series: 'gemlog_controller_connected{instance="a"}', values: 0x20 }
      - { series: 'gemlog_controller_connected{instance="b"}', values: 1x9 0x9 }
      - { series: 'gemlog_controller_connected{instance="c"}', values: 1x9 0x9 }
      - { series: 'gemlog_unreachable_controllers{instance="a"}', values: 3x20 }
      - { series: 'gemlog_unreachable_controllers{instance="b"}', values: 0x9 2x9 }
      - { series: 'gemlog_unreachable_controllers{instance="c"}', values: 0x9 2x9 }
    alert_rule_test:
      - { eval_time: 9m, alertname: GemlogNoController }
      - { eval_time: 9m, alertname: GemlogControllerDown }
      - eval_time: 11m
        alertname: GemlogNoController
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "The controllers have no leader, so no failure can be handled" }
      - eval_time: 15m
        alertname: GemlogControllerDown
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Most servers cannot reach one or more controllers" }

  - name: a certificate alerts from 14 days before its expiry until it is renewed
    interval: 1m
    input_series:
      - { series: 'gemlog_certificate_expiry_timestamp_seconds{instance="a"}', values: 1209780x6 31536000x2 }
      - { series: 'gemlog_certificate_expiry_timestamp_seconds{instance="b"}', values: +Inf +Inf +Inf +Inf +Inf }
    alert_rule_test:
      - { eval_time: 2m, alertname: GemlogCertificateExpiry }
      - eval_time: 4m
        alertname: GemlogCertificateExpiry
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The certificate of a, or its CA, expires within 14 days" }
      - { eval_time: 8m, alertname: GemlogCertificateExpiry }

  - name: a log index above 80% alerts
    interval: 1m
    input_series:
      - { series: 'gemlog_log_index_bytes{instance="a"}', values: 80 81 }
      - { series: 'gemlog_log_index_limit_bytes{instance="a"}', values: 100 100 }
    alert_rule_test:
      - { eval_time: 0m, alertname: GemlogLogIndexAlmostFull }
      - eval_time: 1m
        alertname: GemlogLogIndexAlmostFull
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a will soon refuse new logs: add memory or servers" }

  - name: a filling disk, a full disk and overdue erasure alert
    interval: 1m
    input_series:
      - { series: 'gemlog_disk_headroom_bytes{instance="a"}', values: 1000-10x40 }
      - { series: 'gemlog_disk_headroom_bytes{instance="b"}', values: 0x40 }
      - { series: 'gemlog_disk_headroom_bytes{instance="c"}', values: 1000-1x40 }
      - { series: 'gemlog_erasure_lag_seconds{instance="a"}', values: 86000+60x40 }
      - { series: 'gemlog_erasure_lag_seconds{instance="b"}', values: 43000+60x40 }
    alert_rule_test:
      - eval_time: 40m
        alertname: GemlogDiskAlmostFull
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The disk of a will be full within 6 hours" }
      - eval_time: 40m
        alertname: GemlogDiskFull
        exp_alerts:
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: "The disk of b has no room for appends" }
      - eval_time: 40m
        alertname: GemlogErasureOverdue
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has not erased deleted entries for 24 hours" }

  - name: disk faults and overload alert only if they persist
    interval: 1m
    input_series:
      - { series: 'gemlog_quarantined{instance="a"}', values: 1x9 }
      - { series: 'gemlog_quarantined{instance="b"}', values: 1 0x8 }
      - { series: 'gemlog_damaged_shards{instance="a"}', values: 1x9 }
      - { series: 'gemlog_damaged_shards{instance="b"}', values: 1 0x8 }
      - { series: 'gemlog_overload_refusals_total{instance="a"}', values: 0+10x9 }
      - { series: 'gemlog_overload_refusals_total{instance="b"}', values: 0 10x8 }
      - { series: 'gemlog_backlogged_seconds_total{instance="c"}', values: 0+30x9 }
      - { series: 'gemlog_backlogged_seconds_total{instance="d"}', values: 0+1x9 }
    alert_rule_test:
      - eval_time: 6m
        alertname: GemlogSlowDisk
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a is quarantined for a slow or full disk" }
      - eval_time: 6m
        alertname: GemlogDamagedData
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a has corrupt data that no replica has repaired" }
      - eval_time: 6m
        alertname: GemlogOverload
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a is refusing or delaying writes" }
          - exp_labels: { severity: warning, instance: c }
            exp_annotations: { summary: "c is refusing or delaying writes" }
