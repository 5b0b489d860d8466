package io.gemlog.bench.driver;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Consumer;

/**
 * A driver that runs every workload, and whose logs can be read back. The operations mean the same
 * as in {@link io.gemlog.client.GemlogClient}.
 */
public interface FullDriver extends Driver {
  void appendIf(
      int clientIndex,
      String log,
      long expectedLastEntryNumber,
      byte[] data,
      Consumer<AppendOutcome> callback);

  CompletableFuture<?> appendBatch(int clientIndex, String log, List<byte[]> entries);

  /** Reads from {@code fromEntryNumber}, or the last {@code maxEntries} entries if that is 0. */
  CompletableFuture<LogSlice> read(
      int clientIndex, String log, long fromEntryNumber, int maxEntries);

  Flow.Publisher<Entry> subscribe(int clientIndex, String log, long fromEntryNumber);

  CompletableFuture<?> trim(int clientIndex, String log, long beforeEntryNumber);

  /** Closes a client without waiting for its requests, and replaces it by a new one. */
  void restartClient(int clientIndex);
}
