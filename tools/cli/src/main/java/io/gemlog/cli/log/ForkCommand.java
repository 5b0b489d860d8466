package io.gemlog.cli.log;

import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Create TARGET as a copy of LOG. Prints its last entry number.")
public final class ForkCommand extends LogCommand {
  @Parameters(index = "1", paramLabel = "TARGET", description = "The name of the new log.")
  private String target = "";

  @Option(names = "--at", paramLabel = "N", description = "Copy only the entries through N.")
  private @Nullable Long entryNumber;

  @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

  @Override
  protected void run(StandardStreams streams) throws IOException {
    checkMinimum("--at", entryNumber == null ? 0 : entryNumber, 0);
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(entryNumber != null).build()) {
      GemlogClient writer = writerEpoch.applyTo(client);
      Acknowledgment fork =
          entryNumber == null
              ? writer.fork(log, target).join()
              : writer.fork(log, target, new LogCursor(entryNumber, LogIdentity.ANY)).join();
      streams.printLine(fork.lastEntryNumber());
    }
  }
}
