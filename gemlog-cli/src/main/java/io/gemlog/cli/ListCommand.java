package io.gemlog.cli;

import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.ClientOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(description = "Print the names of the logs, sorted.")
final class ListCommand extends Subcommand {
  private static final int MAX_RESULT_BYTES = 1 << 30;

  @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that start so.")
  private String prefix = "";

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  void run(StandardStreams streams) throws IOException {
    try (GemlogClient client =
        clientOptions.createClientBuilder().maxResultBytes(MAX_RESULT_BYTES).build()) {
      for (String name : client.list(prefix).join()) {
        streams.printLine(name);
      }
    }
  }
}
