package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A chain of conditional appends to one log, for a sole writer that does not wait for each answer.
 * An append takes effect only if all earlier ones of the chain did, and no other entry came
 * between. The log therefore receives a prefix of the chain. After a failure, create a new pipeline
 * from the log's last entry number. Thread-safe.
 */
public final class AppendPipeline {
  private final DefaultClient client;
  private final LogName name;
  private long expectedLastEntryNumber;
  private @Nullable WriteRequest lastWrite;
  private boolean broken;

  AppendPipeline(DefaultClient client, LogName name, long expectedLastEntryNumber) {
    this.client = client;
    this.name = name;
    this.expectedLastEntryNumber = expectedLastEntryNumber;
  }

  /** Appends one entry, with the outcomes of {@link GemlogClient#appendIf}. */
  public CompletableFuture<Acknowledgment> append(byte[] data) {
    return appendBatch(List.of(data));
  }

  /** Appends consecutive entries atomically. */
  public CompletableFuture<Acknowledgment> appendBatch(List<byte[]> entries) {
    return appendBatch(entries, LogProperties.EMPTY);
  }

  /** Appends consecutive entries and updates properties, atomically. */
  public synchronized CompletableFuture<Acknowledgment> appendBatch(
      List<byte[]> entries, LogProperties propertyUpdates) {
    if (broken) {
      return CompletableFuture.failedFuture(
          new RejectedException(
              Reason.PREDECESSOR_FAILED,
              "an earlier append of the pipeline to log=" + name + " was not accepted"));
    }
    broken = true;
    return DefaultClient.rejectIfInvalid(
        () -> {
          WriteRequest write =
              client.createWrite(
                  name,
                  WriteCondition.ofLastEntryNumber(expectedLastEntryNumber),
                  new WriteOperation.Append(EntryBatch.of(entries), propertyUpdates));
          write.pipeline = this;
          write.predecessor = lastWrite;
          broken = !client.submitRequest(write);
          lastWrite = write;
          expectedLastEntryNumber += entries.size();
          return write.future;
        });
  }
}
