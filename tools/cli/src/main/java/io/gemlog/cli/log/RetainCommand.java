package io.gemlog.cli.log;

import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Retention;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Set what a log retains. The server trims whatever is beyond either limit.")
public final class RetainCommand extends LogCommand {
  @Option(names = "--entries", paramLabel = "N", description = "Keep the last N entries.")
  private @Nullable Long entryCount;

  @Option(names = "--seconds", paramLabel = "N", description = "Keep each entry for N seconds.")
  private @Nullable Long seconds;

  @Option(names = "--all", description = "Remove both limits.")
  private boolean all;

  @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

  @Override
  protected void run(StandardStreams streams) throws IOException {
    if (all == (entryCount != null || seconds != null)) {
      throw createUsageError("give either --all, or one or both of --entries and --seconds");
    }
    if (entryCount != null) {
      checkMinimum("--entries", entryCount, 1);
    }
    if (seconds != null) {
      checkMinimum("--seconds", seconds, 1);
    }
    var retention = new Retention(entryCount, seconds == null ? null : Duration.ofSeconds(seconds));
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(false).build()) {
      writerEpoch.applyTo(client).setRetention(log, retention).join();
    }
  }
}
