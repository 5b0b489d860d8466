package io.gemlog.cli;

import io.gemlog.client.GemlogClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(description = "Delete a log. A later append continues from its last entry number.")
final class DeleteCommand extends LogCommand {
  @Mixin private final ConditionOption ifLast = new ConditionOption();

  @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

  @Override
  void run(StandardStreams streams) throws IOException {
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(ifLast.isPresent()).build()) {
      writerEpoch.applyTo(client).deleteIf(log, ifLast.getCondition()).join();
    }
  }
}
