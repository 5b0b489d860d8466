package io.gemlog.cli.admin;

import io.gemlog.cli.console.ConfirmationOption;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.admin.AdminClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "split", description = "Give half of the logs of a shard to a new shard.")
final class AdminSplitCommand extends AdminCommand.ChangeCommand {
  @Parameters(paramLabel = "SHARD", description = "A shard number from 'admin describe'.")
  private int shard;

  @Option(
      names = "--refuse-old-clients",
      description = "Split although Java clients of release 0.2.0 are in use.")
  private boolean refusesOldClients;

  @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

  @Override
  void prepareChange(StandardStreams streams) throws IOException {
    checkMinimum("SHARD", shard, 0);
    if (refusesOldClients) {
      confirmation.confirmConsequence(
          streams,
          "Every request of a Java client of release 0.2.0 fails from now on. This cannot be undone.");
    }
  }

  @Override
  CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
    return admin.split(shard, refusesOldClients);
  }
}
