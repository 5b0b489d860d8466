package io.gemlog.client.admin;

import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.cluster.SplitStatus;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.StatisticsResult;
import java.util.List;

/** Builds a report from what the servers say of themselves, for a cluster without a leader. */
final class LeaderlessStatus {
  private LeaderlessStatus() {}

  static void fetchReport(AdminOperation<ClusterReport> operation) {
    operation.fetchView(
        view ->
            operation.exchangeMessages(
                view.getServers().stream().map(server -> server.location().address()).toList(),
                new FetchStatistics(1),
                reply -> false,
                result -> {
                  List<ServerStatistics> statistics =
                      result.getReplies(StatisticsResult.class).stream()
                          .map(StatisticsResult::statistics)
                          .toList();
                  operation.future.complete(
                      ClusterReport.of(createStatus(view, statistics), statistics));
                }));
  }

  private static ClusterStatus createStatus(ClusterView view, List<ServerStatistics> statistics) {
    return new ClusterStatus(
        view.getIndex(),
        view.getShardCount(),
        /* expectedServerCount= */ 0,
        sumMetric(statistics, Metric.PRIMARY_SHARDS),
        /* movingShardCount= */ 0,
        List.of(),
        List.of(),
        view.getServers().stream()
            .filter(server -> Partitions.getPartition(server.id()) == 0)
            .map(server -> describeServer(server, statistics))
            .toList(),
        List.of(),
        List.of(),
        List.of(),
        SplitStatus.NONE);
  }

  private static ServerStatus describeServer(ServerInfo server, List<ServerStatistics> statistics) {
    List<ServerStatistics> own =
        statistics.stream()
            .filter(partition -> Partitions.isSameServer(partition.serverId(), server.id()))
            .toList();
    int primaryCount = sumMetric(own, Metric.PRIMARY_SHARDS);
    return new ServerStatus(
        server,
        /* live= */ !own.isEmpty(),
        sumMetric(own, Metric.QUARANTINED) > 0,
        server.drainState(),
        primaryCount,
        primaryCount + sumMetric(own, Metric.BACKUP_SHARDS),
        sumMetric(own, Metric.CATCHING_UP_SHARDS),
        sumMetric(own, Metric.WITNESS_SHARDS),
        /* slowCause= */ null);
  }

  private static int sumMetric(List<ServerStatistics> statistics, Metric metric) {
    return (int) statistics.stream().mapToLong(partition -> partition.getValue(metric)).sum();
  }
}
