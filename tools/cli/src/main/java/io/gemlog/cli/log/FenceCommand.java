package io.gemlog.cli.log;

import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.GemlogClient;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(description = "Print a new writer epoch, which every later write to the log needs.")
public final class FenceCommand extends LogCommand {
  @Override
  protected void run(StandardStreams streams) throws IOException {
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(false).build()) {
      streams.printLine(client.fence(log).join());
    }
  }
}
