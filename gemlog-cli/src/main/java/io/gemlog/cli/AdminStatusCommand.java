package io.gemlog.cli;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ClusterStatus.DegradedShard;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterStatus.Reconfiguration;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Print the health of the shards, servers and controllers.")
final class AdminStatusCommand extends Subcommand {
  private static final int MAX_PRINTED_RECONFIGURATIONS = 5;

  record ControllerRow(String id, @Nullable String address, String role) {}

  record ServerRow(
      String id,
      String address,
      String zone,
      String state,
      int primaryCount,
      int memberCount,
      int learnerCount) {}

  record ReconfigurationRow(
      long timestampMillis, int shard, long version, List<String> members, String reason) {}

  record Report(
      int shardCount,
      int servingShardCount,
      int movingShardCount,
      List<ControllerRow> controllers,
      List<ServerRow> servers,
      List<DegradedShard> degradedShards,
      List<BlockedShard> blockedShards,
      List<ReconfigurationRow> reconfigurations) {}

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  void run(StandardStreams streams) throws IOException {
    ClusterStatus status;
    try (AdminClient admin = clientOptions.connectAdmin()) {
      status = admin.getStatus().join();
    }
    Report report =
        new Report(
            status.shardCount(),
            status.servingShardCount(),
            status.movingShardCount(),
            status.controllers().stream().map(AdminStatusCommand::createRow).toList(),
            status.servers().stream().map(AdminStatusCommand::createRow).toList(),
            status.degradedShards(),
            status.blockedShards(),
            status.reconfigurations().stream().map(AdminStatusCommand::createRow).toList());
    streams.printLine(json ? Json.formatValue(report) : summarizeShards(status));
    if (!json) {
      for (Table table : createTables(report)) {
        if (!table.isEmpty()) {
          streams.printLine("");
          table.printTo(streams);
        }
      }
    }
  }

  private static String summarizeShards(ClusterStatus status) {
    if (status.shardCount() == 0) {
      return "The shards are placed once %d servers are ready."
          .formatted(status.expectedServerCount());
    }
    return "%d shards: %d with every member running, %d degraded, %d blocked, %d moving"
        .formatted(
            status.shardCount(),
            status.servingShardCount(),
            status.degradedShards().size(),
            status.blockedShards().size(),
            status.movingShardCount());
  }

  private static List<Table> createTables(Report report) {
    Table controllers = new Table("CONTROLLER", "ADDRESS", "ROLE");
    for (ControllerRow row : report.controllers()) {
      controllers.addRow(row.id(), Objects.toString(row.address(), "unknown"), row.role());
    }
    Table servers =
        new Table("SERVER", "ADDRESS", "ZONE", "STATE", "PRIMARY OF", "MEMBER OF", "LEARNER OF");
    for (ServerRow row : report.servers()) {
      servers.addRow(
          row.id(),
          row.address(),
          row.zone(),
          row.state(),
          row.primaryCount(),
          row.memberCount(),
          row.learnerCount());
    }
    Table blockedShards = new Table("BLOCKED SHARD", "REASON", "LAST RESORT");
    for (BlockedShard row : report.blockedShards()) {
      blockedShards.addRow(row.shard(), row.reason(), row.command());
    }
    Table changes = new Table("RECONFIGURED AT", "SHARD", "VERSION", "MEMBERS", "REASON");
    int skippedCount = Math.max(0, report.reconfigurations().size() - MAX_PRINTED_RECONFIGURATIONS);
    for (ReconfigurationRow row : report.reconfigurations().stream().skip(skippedCount).toList()) {
      Instant time = Instant.ofEpochMilli(row.timestampMillis());
      changes.addRow(time, row.shard(), row.version(), row.members(), row.reason());
    }
    return List.of(controllers, servers, blockedShards, changes);
  }

  private static ControllerRow createRow(ControllerStatus controller) {
    return new ControllerRow(
        NodeId.ofController(controller.id()).toString(),
        controller.address() == null ? null : controller.address().toString(),
        controller.role().name().toLowerCase(Locale.ROOT));
  }

  private static ServerRow createRow(ServerStatus server) {
    String state = server.live() ? "up" : "down";
    if (server.quarantined()) {
      state += ",quarantined";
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
        server.learnerCount());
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
