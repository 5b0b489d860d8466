package io.gemlog.cli.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.ClusterReport;
import io.gemlog.client.admin.ClusterReport.ControllerRow;
import io.gemlog.client.admin.ClusterReport.ReconfigurationRow;
import io.gemlog.client.admin.ClusterReport.ServerRow;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.DegradedShard;
import io.gemlog.protocol.cluster.ClusterView;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Print the health of the shards, servers and controllers.")
final class AdminStatusCommand extends Subcommand {
  private static final int MAX_PRINTED_RECONFIGURATIONS = 5;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  protected void run(StandardStreams streams) throws IOException {
    try (AdminClient admin = clientOptions.connectAdmin()) {
      ClusterReport report = admin.getReport().join();
      if (json) {
        streams.printLine(Json.formatValue(report));
        return;
      }
      streams.printLine(summarizeShards(report));

      printFullServers(report, "disk-full", "Full disks refuse appends on ", streams);
      printFullServers(report, "index-full", "Full log indexes refuse new logs on ", streams);
      if (report.splits().pendingCount() > 0) {
        String reason = report.splits().waitReason();
        streams.printLine(
            report.splits().pendingCount()
                + (reason == null
                    ? " shards are being split"
                    : " shards wait for a split. " + reason));
      }
      if (!report.arbiters().isEmpty()) {
        streams.printLine("Arbiters: " + String.join(", ", report.arbiters()));
      }
      if (report.unconfirmedClockStepSeconds() > 0) {
        streams.printLine(
            "The clocks differ by %d s from the stored time, after a step or an outage. If the time is right: gemlog admin confirm-time"
                .formatted(report.unconfirmedClockStepSeconds()));
      }
      if (report.sealedShardCount() > 0) {
        printSealedShards(admin.getView().join(), streams);
      }
      for (Table table : createTables(report)) {
        if (!table.isEmpty()) {
          streams.printLine("");
          table.printTo(streams);
        }
      }
    }
  }

  private static void printFullServers(
      ClusterReport report, String flag, String label, StandardStreams streams) throws IOException {
    List<String> ids =
        report.servers().stream()
            .filter(row -> row.state().contains(flag))
            .map(ServerRow::id)
            .toList();
    if (!ids.isEmpty()) {
      streams.printLine(label + Table.abbreviateList(ids));
    }
  }

  private static void printSealedShards(ClusterView view, StandardStreams streams)
      throws IOException {
    List<Integer> shards =
        IntStream.range(0, view.getShardCount())
            .filter(shard -> view.getShard(shard).isSealed())
            .boxed()
            .toList();
    streams.printLine(
        "%d shards are sealed, so their logs are incomplete and read-only: %s"
            .formatted(shards.size(), Table.abbreviateList(shards)));
  }

  private static String summarizeShards(ClusterReport report) {
    if (report.shardCount() == 0) {
      return "The shards are placed once %d servers are ready."
          .formatted(report.expectedServerCount());
    }
    return "%d shards: %d at full strength, %d degraded, %d blocked, %d moving"
        .formatted(
            report.shardCount(),
            report.shardCount() - report.degradedShards().size(),
            report.degradedShards().size(),
            report.blockedShards().size(),
            report.movingShardCount());
  }

  private static List<Table> createTables(ClusterReport report) {
    Table controllers = new Table("CONTROLLER", "ADDRESS", "ROLE", "LAG");
    for (ControllerRow row : report.controllers()) {
      controllers.addRow(
          row.id(),
          Objects.toString(row.address(), "unknown"),
          row.role(),
          Objects.toString(row.lagEntryCount(), "unknown"));
    }
    Table servers =
        new Table(
            "SERVER",
            "ADDRESS",
            "ZONE",
            "STATE",
            "PRIMARY OF",
            "MEMBER OF",
            "LEARNER OF",
            "WITNESS OF");
    for (ServerRow row : report.servers()) {
      servers.addRow(
          row.id(),
          row.address(),
          row.zone(),
          row.state(),
          row.primaryCount(),
          row.memberCount(),
          row.learnerCount(),
          row.witnessCount());
    }
    Table degradedShards =
        groupShards(
            new Table("DEGRADED SHARDS", "MEMBERS", "WITNESSES"),
            report.degradedShards(),
            DegradedShard::shard,
            row ->
                List.of(
                    row.runningMemberCount() + " of " + row.targetCount(),
                    String.valueOf(row.runningWitnessCount())));
    Table blockedShards =
        groupShards(
            new Table("BLOCKED SHARDS", "REASON", "LAST RESORT"),
            report.blockedShards(),
            BlockedShard::shard,
            row -> List.of(row.reason(), row.command()));
    Table changes = new Table("RECONFIGURED AT", "SHARD", "VERSION", "MEMBERS", "REASON");
    int skippedCount = Math.max(0, report.reconfigurations().size() - MAX_PRINTED_RECONFIGURATIONS);
    for (ReconfigurationRow row : report.reconfigurations().stream().skip(skippedCount).toList()) {
      Instant time = Instant.ofEpochMilli(row.timestampMillis());
      changes.addRow(time, row.shard(), row.version(), row.members(), row.reason());
    }
    Table hotLogs =
        new Table("HOT LOG", "PRIMARY", "WRITES/S", "WRITTEN B/S", "READS/S", "READ B/S");
    report
        .hotLogs()
        .forEach(
            row ->
                hotLogs.addRow(
                    row.log(),
                    row.primary(),
                    row.writesPerSecond(),
                    row.writtenBytesPerSecond(),
                    row.readsPerSecond(),
                    row.readBytesPerSecond()));
    return List.of(
        controllers,
        servers,
        createLoadTable(report),
        hotLogs,
        degradedShards,
        blockedShards,
        changes);
  }

  /** Adds one row to {@code table} for all shards that have the same cells. */
  private static <T> Table groupShards(
      Table table,
      List<T> rows,
      Function<T, Integer> getShard,
      Function<T, List<String>> getCells) {
    rows.stream()
        .collect(groupingBy(getCells, LinkedHashMap::new, mapping(getShard, toList())))
        .forEach(
            (cells, shards) ->
                table.addRow(
                    Stream.concat(Stream.of(Table.abbreviateList(shards)), cells.stream())
                        .toArray()));
    return table;
  }

  private static Table createLoadTable(ClusterReport report) {
    Table table =
        new Table(
            "SERVER",
            "WRITES/S",
            "COMMIT P50",
            "COMMIT P99",
            "READS/S",
            "READ P99",
            "SYNC",
            "SUBSCRIPTIONS",
            "CATCH-UP LEFT");
    for (ServerRow row : report.servers()) {
      ClusterReport.Load load = row.load();
      if (load != null) {
        table.addRow(
            row.id(),
            load.writesPerSecond(),
            formatMillis(load.commitP50Millis()),
            formatMillis(load.commitP99Millis()),
            load.readsPerSecond(),
            formatMillis(load.readP99Millis()),
            formatMillis(load.syncMillis()),
            load.subscriptionCount(),
            load.catchUpSeconds() == 0 ? "-" : load.catchUpSeconds() + " s");
      }
    }
    return table;
  }

  private static String formatMillis(double millis) {
    return millis == 0 ? "-" : String.format(Locale.ROOT, "%.2f ms", millis);
  }
}
