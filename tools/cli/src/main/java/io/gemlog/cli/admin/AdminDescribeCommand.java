package io.gemlog.cli.admin;

import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.cli.log.LogCommand;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.ShardReport;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "describe", description = "Print the shard of a log and the servers that hold it.")
public final class AdminDescribeCommand extends LogCommand {
  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  /** Returns the configuration of the shard that holds {@code log}. */
  public static ShardConfiguration getConfiguration(AdminClient admin, LogName log)
      throws IOException {
    ClusterView view = admin.getView().join();
    if (view.getShardCount() == 0) {
      throw new IOException("the cluster has no shards yet; see: gemlog admin status");
    }
    return view.getShard(log);
  }

  @Override
  protected void run(StandardStreams streams) throws IOException {
    LogName name = LogName.of(log);
    try (AdminClient admin = clientOptions.connectAdmin()) {
      ShardReport description = ShardReport.of(getConfiguration(admin, name));
      if (json) {
        streams.printLine(Json.formatValue(description));
        return;
      }
      Table table =
          new Table(
              "SHARD",
              "VERSION",
              "EPOCH",
              "PRIMARY",
              "BACKUPS",
              "WITNESSES",
              "LEARNERS",
              "RECOVERING",
              "SEALED");
      table.addRow(
          description.shard(),
          description.version(),
          description.epoch(),
          description.primary(),
          description.backups(),
          description.witnesses(),
          description.learners(),
          description.recovering(),
          description.sealed());
      table.printTo(streams);
    }
  }
}
