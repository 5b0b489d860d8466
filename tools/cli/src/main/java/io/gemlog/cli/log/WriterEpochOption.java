package io.gemlog.cli.log;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.WriterFence;
import picocli.CommandLine.Option;

/** The {@code --writer-epoch} option of the commands that write. */
final class WriterEpochOption {
  @Option(
      names = "--writer-epoch",
      paramLabel = "N",
      description = "What `fence` printed. If the log has another epoch, exit with 3.")
  private long epoch = WriterFence.NO_EPOCH;

  boolean isPresent() {
    return epoch != WriterFence.NO_EPOCH;
  }

  GemlogClient applyTo(GemlogClient client) {
    return client.withWriterEpoch(epoch);
  }
}
