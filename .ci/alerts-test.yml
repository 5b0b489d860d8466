# Unit tests of the alert rules, at the longest supported scrape interval. Run by test-monitoring.
rule_files: [../gemlog-cli/src/distribution/alerts.yml]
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
            exp_annotations: { summary: "a is quarantined for a slow disk" }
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
