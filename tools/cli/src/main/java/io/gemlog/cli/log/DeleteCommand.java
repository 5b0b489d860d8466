package io.gemlog.cli.log;

import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClientOptions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Delete a log, or all with a prefix. A later append continues from the last entry number.")
public final class DeleteCommand extends Subcommand {
  @Parameters(arity = "0..1", paramLabel = "LOG", description = "Name of the log.")
  private @Nullable String log;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description =
          "Delete every log whose name starts with PREFIX, and let none be created meanwhile. The"
              + " servers finish this if the command ends early; repeat it to wait for them.")
  private @Nullable String prefix;

  @Option(names = "--yes", hidden = true, description = "Has no effect: delete never asks.")
  @SuppressWarnings("UnusedVariable")
  private boolean confirmed;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Mixin private final ConditionOption ifLast = new ConditionOption();

  @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

  @Override
  protected void run(StandardStreams streams) throws IOException {
    if (log != null && prefix == null) {
      deleteLog(log);
    } else if (log == null && prefix != null) {
      deletePrefix(prefix);
    } else {
      throw createUsageError("either LOG or --prefix is required");
    }
  }

  private void deleteLog(String name) throws IOException {
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(ifLast.isPresent()).build()) {
      writerEpoch.applyTo(client).deleteIf(name, ifLast.getCondition()).join();
    }
  }

  private void deletePrefix(String text) throws IOException {
    if (ifLast.isPresent() || writerEpoch.isPresent()) {
      throw createUsageError("--prefix takes neither --if-last nor --writer-epoch");
    }
    if (text.isEmpty()) {
      throw createUsageError("--prefix is empty, which would delete every log");
    }
    try (AdminClient admin = clientOptions.connectAdmin()) {
      admin.getTenants().deletePrefix(text, getWaitLimit(clientOptions)).join();
    }
  }
}
