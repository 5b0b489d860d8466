package io.gemlog.cli.node;

import io.gemlog.controller.ControllerMeasurements;
import io.gemlog.http.operations.MetricsPage;

/** Names the metrics of a controller. */
final class ControllerMetrics {
  private ControllerMetrics() {}

  static void addMetrics(ControllerMeasurements controller, MetricsPage page) {
    page.addGauge("controller_leader", "1 while this is the leader.", controller.leads() ? 1 : 0);
    page.addGauge(
        "controller_has_leader",
        "1 while the controller leads or follows a leader.",
        controller.hasLeader() ? 1 : 0);
    page.addGauge(
        "controller_server_connections",
        "Connections of servers, one for each partition.",
        controller.serverConnectionCount());
    page.addGauge(
        "controller_view_index",
        "Index of the applied view, which rises with each published change.",
        (double) controller.view().getIndex());
    page.addCounter(
        "controller_decisions",
        "Applied decisions of the configuration log.",
        (double) controller.view().getMetadata().decisionCount());
    page.addGauge(
        "controller_unavailable_shards",
        "Shards without a running member. Only the leader counts them.",
        (double) controller.countUnavailableShards());
    page.addGauge(
        "controller_tenant_rule_bytes",
        "Size of the quotas and revocations, which may reach 8 MiB.",
        controller.view().getTenantRules().getEncodedBytes());
  }
}
