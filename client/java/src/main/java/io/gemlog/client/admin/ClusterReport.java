package io.gemlog.client.admin;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ClusterStatus.DegradedShard;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterStatus.Reconfiguration;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.cluster.ServerStatistics.HotLog;
import io.gemlog.protocol.cluster.SplitStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster as an operator reads it, in {@code admin status} and on the dashboard. The
 * counts are those of {@link ClusterStatus}, except that running primaries report the sealed
 * shards.
 */
public record ClusterReport(
    int shardCount,
    int expectedServerCount,
    int servingShardCount,
    int movingShardCount,
    int sealedShardCount,
    SplitStatus splits,
    long unconfirmedClockStepSeconds,
    List<ControllerRow> controllers,
    List<String> arbiters,
    List<ServerRow> servers,
    List<DegradedShard> degradedShards,
    List<BlockedShard> blockedShards,
    List<HotLogRow> hotLogs,
    List<ReconfigurationRow> reconfigurations) {
  private static final int HOT_LOG_COUNT = 10;

  /** One controller; {@code lagEntryCount} is null if it does not respond to the leader. */
  public record ControllerRow(
      String id, @Nullable String address, String role, @Nullable Long lagEntryCount) {}

  /** One data server; {@code load} is null if it did not answer. */
  public record ServerRow(
      String id,
      String address,
      String zone,
      String state,
      int primaryCount,
      int memberCount,
      int learnerCount,
      int witnessCount,
      @Nullable Load load) {}

  /** A server's recent measurements; {@code catchUpSeconds} is 0 if there is no estimate. */
  public record Load(
      long writesPerSecond,
      double commitP50Millis,
      double commitP99Millis,
      long readsPerSecond,
      double readP99Millis,
      double syncMillis,
      long subscriptionCount,
      long catchUpSeconds) {}

  /** A log with one of the highest of these rates. A delivery to a subscriber counts as a read. */
  public record HotLogRow(
      String log,
      String primary,
      long writesPerSecond,
      long writtenBytesPerSecond,
      long readsPerSecond,
      long readBytesPerSecond) {
    private HotLogRow combineWith(HotLogRow other) {
      return new HotLogRow(
          log,
          writesPerSecond >= other.writesPerSecond ? primary : other.primary,
          writesPerSecond + other.writesPerSecond,
          writtenBytesPerSecond + other.writtenBytesPerSecond,
          readsPerSecond + other.readsPerSecond,
          readBytesPerSecond + other.readBytesPerSecond);
    }
  }

  /** One decided change of a shard's members. */
  public record ReconfigurationRow(
      long timestampMillis, int shard, long version, List<String> members, String reason) {}

  static ClusterReport of(ClusterStatus status, List<ServerStatistics> statistics) {
    Map<Integer, ServerStatistics> statisticsByServer = new HashMap<>();
    for (ServerStatistics partition : statistics) {
      statisticsByServer.merge(
          Partitions.getServerId(partition.serverId()), partition, ServerStatistics::combineWith);
    }
    Map<Integer, Load> loads = new HashMap<>();
    statisticsByServer.forEach((serverId, server) -> loads.put(serverId, createLoad(server)));
    return new ClusterReport(
        status.shardCount(),
        status.expectedServerCount(),
        status.servingShardCount(),
        status.movingShardCount(),
        statistics.stream().mapToInt(server -> (int) server.getValue(Metric.SEALED_SHARDS)).sum(),
        status.splits(),
        statistics.stream()
            .mapToLong(server -> server.getValue(Metric.UNCONFIRMED_CLOCK_STEP_SECONDS))
            .max()
            .orElse(0),
        status.controllers().stream().map(ClusterReport::createRow).toList(),
        status.arbiters().stream().map(ArbiterId::toString).toList(),
        status.servers().stream()
            .map(server -> createRow(server, loads.get(server.info().id()), statistics))
            .toList(),
        status.degradedShards(),
        status.blockedShards(),
        selectHotLogs(statistics),
        status.reconfigurations().stream().map(ClusterReport::createRow).toList());
  }

  private static Load createLoad(ServerStatistics server) {
    return new Load(
        server.recent().writesPerSecond(),
        server.recent().commitP50Micros() / 1e3,
        server.recent().commitP99Micros() / 1e3,
        server.recent().readsPerSecond(),
        server.recent().readP99Micros() / 1e3,
        server.getValue(Metric.SYNC_LATENCY_MICROSECONDS) / 1e3,
        server.getValue(Metric.SUBSCRIPTIONS),
        server.getValue(Metric.CATCH_UP_REMAINING_SECONDS));
  }

  /** Returns the hottest logs by each rate. A backup may deliver a log too. */
  private static List<HotLogRow> selectHotLogs(List<ServerStatistics> statistics) {
    Map<String, HotLogRow> rowsByLog = new TreeMap<>();
    for (ServerStatistics server : statistics) {
      for (HotLog log : server.recent().hotLogs()) {
        HotLogRow row =
            new HotLogRow(
                log.name().toString(),
                ServerInfo.formatId(Partitions.getServerId(server.serverId())),
                log.writesPerSecond(),
                log.writtenBytesPerSecond(),
                log.readsPerSecond(),
                log.readBytesPerSecond());
        rowsByLog.merge(row.log(), row, HotLogRow::combineWith);
      }
    }
    return Stream.<ToLongFunction<HotLogRow>>of(
            HotLogRow::writesPerSecond,
            HotLogRow::readsPerSecond,
            HotLogRow::writtenBytesPerSecond,
            HotLogRow::readBytesPerSecond)
        .flatMap(
            rate ->
                rowsByLog.values().stream()
                    .filter(row -> rate.applyAsLong(row) > 0)
                    .sorted(Comparator.comparingLong(rate).reversed())
                    .limit(HOT_LOG_COUNT))
        .distinct()
        .toList();
  }

  private static ControllerRow createRow(ControllerStatus controller) {
    return new ControllerRow(
        "controller-" + controller.id(),
        controller.address() == null ? null : controller.address().toString(),
        controller.role().name().toLowerCase(Locale.ROOT),
        controller.lagEntryCount());
  }

  private static ServerRow createRow(
      ServerStatus server, @Nullable Load load, List<ServerStatistics> statistics) {
    String state = server.live() ? "up" : "down";
    if (server.quarantined()) {
      state += ",quarantined";
    }
    if (server.live() && server.slowCause() != null) {
      state += ",slow:" + server.slowCause().name().toLowerCase(Locale.ROOT);
    }
    // One full partition refuses the writes to its shards. A starting one reports no limit yet.
    List<ServerStatistics> partitions =
        statistics.stream()
            .filter(partition -> Partitions.isSameServer(partition.serverId(), server.info().id()))
            .filter(partition -> partition.getValue(Metric.LOG_INDEX_LIMIT_BYTES) > 0)
            .toList();
    if (partitions.stream().anyMatch(own -> own.getValue(Metric.DISK_HEADROOM_BYTES) == 0)) {
      state += ",disk-full";
    }
    if (partitions.stream()
        .anyMatch(
            own ->
                own.getValue(Metric.LOG_INDEX_BYTES)
                    >= own.getValue(Metric.LOG_INDEX_LIMIT_BYTES))) {
      state += ",index-full";
    }
    if (server.drainState() != DrainState.ACTIVE) {
      state += "," + server.drainState().name().toLowerCase(Locale.ROOT);
    }
    return new ServerRow(
        ServerInfo.formatId(server.info().id()),
        server.info().location().address().toString(),
        server.info().location().zone(),
        state,
        server.primaryCount(),
        server.memberCount(),
        server.learnerCount(),
        server.witnessCount(),
        load);
  }

  private static ReconfigurationRow createRow(Reconfiguration change) {
    return new ReconfigurationRow(
        change.timestampMillis(),
        change.shard(),
        change.version(),
        change.members().stream().map(Member::serverId).map(ServerInfo::formatId).toList(),
        change.reason());
  }
}
