package io.gemlog.cli.admin;

import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.cli.log.LogCommand;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.LogDiagnosis;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.LogInspection;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "diagnose",
    description =
        "Watch a log's primary for a second, and print what delays or refuses its writes.")
final class AdminDiagnoseCommand extends LogCommand {
  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  protected void run(StandardStreams streams) throws IOException {
    LogName name = LogName.of(log);
    LogDiagnosis diagnosis;
    try (AdminClient admin = clientOptions.connectAdmin()) {
      diagnosis = admin.diagnoseLog(name).join();
    }
    if (json) {
      streams.printLine(Json.formatValue(diagnosis));
      return;
    }
    LogInspection inspection = diagnosis.inspection();
    if (inspection != null) {
      Table table =
          new Table(
              "PRIMARY", "ENTRIES", "ENTRIES/S", "SUBSCRIPTIONS", "SHARD WRITES/S", "LONGEST WAIT");
      table.addRow(
          diagnosis.shard().primary(),
          inspection.exists()
              ? inspection.lastEntryNumber() + 1 - inspection.firstEntryNumber()
              : "no such log",
          inspection.entriesPerSecond(),
          inspection.subscriptionCount(),
          inspection.shardWritesPerSecond(),
          inspection.longestCommitMicros() / 1000 + " ms");
      table.printTo(streams);
      streams.printLine("");
    }
    for (String finding : diagnosis.findings()) {
      streams.printLine(finding);
    }
    if (diagnosis.findings().isEmpty()) {
      streams.printLine("Nothing at the primary delayed or refused a write in this second.");
    }
  }
}
