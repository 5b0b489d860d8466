package io.gemlog.cli.log;

import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.GemlogClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(description = "Remove the entries of a log before entry number N.")
public final class TrimCommand extends LogCommand {
  @Parameters(index = "1", paramLabel = "N", description = "The first entry number to keep.")
  private long beforeEntryNumber;

  @Mixin private final ConditionOption ifLast = new ConditionOption();

  @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

  @Override
  protected void run(StandardStreams streams) throws IOException {
    checkMinimum("N", beforeEntryNumber, 1);
    try (GemlogClient client = clientOptions.connect()) {
      writerEpoch.applyTo(client).trimIf(log, ifLast.getCondition(), beforeEntryNumber).join();
    }
  }
}
